components:
  schemas:
    Alarm:
      additionalProperties: false
      properties:
        code:
          type: string
        detail:
          type: string
      required:
        - code
        - detail
      type: object
    ApplyRequest:
      additionalProperties: false
      properties:
        cameras:
          items:
            $ref: "#/components/schemas/CameraRow"
          type:
            - array
            - "null"
        dry_run:
          type: boolean
        if_revision:
          description: Refuse with 409 unless the inventory is still at this revision, as a dry run gave it.
          format: int64
          minimum: 0
          type: integer
        prune:
          description: Remove what a list that is not empty leaves out.
          type: boolean
        stations:
          items:
            $ref: "#/components/schemas/StationRow"
          type:
            - array
            - "null"
      type: object
    ApplyResult:
      additionalProperties: false
      properties:
        applied:
          description: A change was made and confirmed.
          type: boolean
        differences:
          items:
            $ref: "#/components/schemas/Difference"
          type:
            - array
            - "null"
        revision:
          description: Of the inventory to which the differences refer.
          format: int64
          minimum: 0
          type: integer
        unlisted:
          description: Stations and cameras that stay, although the lists leave them out.
          format: int64
          type: integer
      required:
        - applied
        - revision
        - differences
        - unlisted
      type: object
    Camera:
      additionalProperties: false
      properties:
        accuracy:
          description: On its learnt curve, at its rate.
          format: double
          type: number
        curve:
          description: The learnt accuracy at each of curve_mbps.
          items:
            format: float
            type: number
          type:
            - array
            - "null"
        demand_mbps:
          format: double
          type: number
        effective_weight:
          description: With any incident.
          format: double
          type: number
        granted_mbps:
          description: Before any brake or pause.
          format: double
          type: number
        group:
          type: string
        incident_left_s:
          description: 0 without an incident.
          format: double
          type: number
        ladder_mbps:
          description: Its newest grant's rungs, highest first.
          items:
            format: double
            type: number
          type:
            - array
            - "null"
        max_mbps:
          format: double
          type: number
        min_mbps:
          format: double
          type: number
        name:
          type: string
        rate_mbps:
          description: What its grant and any brake or pause allow.
          format: double
          type: number
        samples:
          description: With 0, its curve is a default.
          format: int64
          type: integer
        silent:
          type: boolean
        unleased:
          type: boolean
        weight:
          format: double
          type: number
        why:
          description: revoked, silent, lapsed, paused, brake, demand, max, below_min, min or price.
          type: string
      required:
        - name
        - group
        - rate_mbps
        - granted_mbps
        - ladder_mbps
        - why
        - weight
        - effective_weight
        - min_mbps
        - max_mbps
        - demand_mbps
        - incident_left_s
        - silent
        - unleased
        - samples
        - accuracy
      type: object
    CameraName:
      additionalProperties: false
      properties:
        camera:
          minLength: 1
          type: string
        station:
          description: Needed if several stations have a camera of that name.
          type: string
      required:
        - camera
      type: object
    CameraRow:
      additionalProperties: false
      properties:
        group:
          type: string
        max_mbps:
          description: Default 8.
          format: double
          type: number
        min_mbps:
          description: Default 0.3.
          format: double
          type: number
        name:
          type: string
        source:
          description: Names the row in error messages.
          type: string
        station:
          type: string
        weight:
          description: Default 1.
          format: double
          type: number
      required:
        - station
        - name
      type: object
    Cameras:
      additionalProperties: false
      properties:
        cameras:
          items:
            $ref: "#/components/schemas/Camera"
          type:
            - array
            - "null"
        curve_mbps:
          items:
            format: double
            type: number
          type:
            - array
            - "null"
        price:
          description: The weighted accuracy that one more Mbit/s of the link would buy.
          format: double
          type: number
        stale:
          description: The replica that answered knows no working leader. If it is only cut off, the cameras may have newer grants.
          type: boolean
        station:
          type: string
      required:
        - station
        - price
        - curve_mbps
        - cameras
        - stale
      type: object
    Device:
      additionalProperties: false
      properties:
        camera:
          type: string
        controllers:
          items:
            type: string
          type:
            - array
            - "null"
        key:
          type: string
        role:
          enum:
            - camera
            - meter
            - relay
          type: string
        station:
          type: string
        version:
          format: int64
          type: integer
      required:
        - version
        - role
        - station
        - key
        - controllers
      type: object
    Difference:
      additionalProperties: false
      properties:
        action:
          description: add, change or remove.
          type: string
        camera:
          type: string
        detail:
          type: string
        station:
          type: string
      required:
        - action
        - station
      type: object
    DirectoryStatus:
      additionalProperties: false
      properties:
        alarms:
          items:
            $ref: "#/components/schemas/Alarm"
          type:
            - array
            - "null"
        leader:
          type: string
        members:
          items:
            type: string
          type:
            - array
            - "null"
        revision:
          format: int64
          minimum: 0
          type: integer
      required:
        - leader
        - members
        - revision
      type: object
    ErrorDetail:
      additionalProperties: false
      properties:
        location:
          description: Where the error occurred, e.g. 'body.items[3].tags' or 'path.thing-id'
          type: string
        message:
          description: Error message text
          type: string
        value:
          description: The value at the given location
      type: object
    ErrorModel:
      additionalProperties: false
      properties:
        detail:
          description: A human-readable explanation specific to this occurrence of the problem.
          examples:
            - Property foo is required but is missing.
          type: string
        errors:
          description: Optional list of individual error details
          items:
            $ref: "#/components/schemas/ErrorDetail"
          type:
            - array
            - "null"
        instance:
          description: A URI reference that identifies the specific occurrence of the problem.
          examples:
            - https://example.com/error-log/abc123
          format: uri
          type: string
        status:
          description: HTTP status code
          examples:
            - 400
          format: int64
          type: integer
        title:
          description: A short, human-readable summary of the problem type. This value should not change between occurrences of the error.
          examples:
            - Bad Request
          type: string
        type:
          default: about:blank
          description: A URI reference to human-readable documentation for the error.
          examples:
            - https://example.com/errors/example
          format: uri
          type: string
      type: object
    Explanation:
      additionalProperties: false
      properties:
        camera:
          $ref: "#/components/schemas/Camera"
        curve_mbps:
          items:
            format: double
            type: number
          type:
            - array
            - "null"
        gain:
          description: The most weighted accuracy for each Mbit/s that a higher rate would bring this camera.
          format: double
          type: number
        price:
          description: The weighted accuracy that one more Mbit/s of the link would buy.
          format: double
          type: number
        reason:
          description: What limits it, in words.
          type: string
        stale:
          description: As for /v1/cameras.
          type: boolean
        station:
          type: string
      required:
        - station
        - camera
        - stale
        - reason
        - price
        - gain
        - curve_mbps
      type: object
    Health:
      additionalProperties: false
      properties:
        node:
          type: string
      required:
        - node
      type: object
    History:
      additionalProperties: false
      properties:
        camera:
          type: string
        missing_nodes:
          description: Nodes that did not answer, and may be able to fill gaps.
          items:
            type: string
          type:
            - array
            - "null"
        seconds:
          items:
            $ref: "#/components/schemas/HistorySecond"
          type:
            - array
            - "null"
        station:
          type: string
      required:
        - station
        - camera
        - seconds
        - missing_nodes
      type: object
    HistorySecond:
      additionalProperties: false
      properties:
        record:
          $ref: "#/components/schemas/RateRecord"
          description: Absent in a gap.
        time:
          format: date-time
          type: string
        why:
          description: As for a camera's present rate, or no_record for a gap.
          type: string
      required:
        - time
        - why
      type: object
    IncidentAnswer:
      additionalProperties: false
      properties:
        camera:
          type: string
        heading_mbps:
          description: What it gets as other cameras' leases expire.
          format: double
          type: number
        rate_mbps:
          description: Granted now.
          format: double
          type: number
        refusal:
          description: no_leader (it may yet take effect), camera_silent (it has priority once it is heard), key_revoked or unknown_camera.
          type: string
      required:
        - camera
      type: object
    IncidentAnswers:
      additionalProperties: false
      properties:
        cameras:
          items:
            $ref: "#/components/schemas/IncidentAnswer"
          type:
            - array
            - "null"
        done:
          format: int64
          type: integer
        for_s:
          format: double
          type: number
        refused:
          format: int64
          type: integer
        station:
          type: string
      required:
        - station
        - for_s
        - done
        - refused
        - cameras
      type: object
    IncidentRequest:
      additionalProperties: false
      properties:
        all:
          type: boolean
        cameras:
          items:
            type: string
          type:
            - array
            - "null"
        for_s:
          description: It ends by itself after this many seconds. Default 900.
          format: double
          maximum: 86400
          minimum: 1
          type: number
        group:
          type: string
        note:
          description: For the audit trail.
          maxLength: 200
          type: string
        station:
          minLength: 1
          type: string
        ticket:
          description: From /v1/whoami on the same node, just before. The 500 ms then count from there, so a request that is held up on its way can never act after its caller gave up.
          type: string
      required:
        - station
      type: object
    IncidentTarget:
      additionalProperties: false
      properties:
        all:
          type: boolean
        cameras:
          items:
            type: string
          type:
            - array
            - "null"
        group:
          type: string
        note:
          description: For the audit trail.
          maxLength: 200
          type: string
        station:
          minLength: 1
          type: string
        ticket:
          description: From /v1/whoami on the same node, just before. The 500 ms then count from there, so a request that is held up on its way can never act after its caller gave up.
          type: string
      required:
        - station
      type: object
    NewNode:
      additionalProperties: false
      properties:
        address:
          description: HOST[:PORT], as cameras and other nodes reach it.
          type: string
        name:
          type: string
        replaces:
          description: A node to drain.
          type: string
        site:
          description: The station on whose LAN it stands.
          type: string
        zone:
          description: "Nodes of one zone may fail together. Default: one of its own."
          type: string
      required:
        - name
        - address
      type: object
    NewToken:
      additionalProperties: false
      properties:
        name:
          description: Who acts, in the audit trail.
          type: string
        role:
          enum:
            - read
            - operate
            - detect
          type: string
        secret:
          type: string
      required:
        - secret
        - name
        - role
      type: object
    NodeDuties:
      additionalProperties: false
      properties:
        draining:
          type: boolean
        groups:
          description: Its stations, and one more if it is a member of the directory.
          format: int64
          type: integer
        name:
          type: string
      required:
        - name
        - draining
        - groups
      type: object
    NodeStatus:
      additionalProperties: false
      properties:
        address:
          type: string
        alarms:
          items:
            $ref: "#/components/schemas/Alarm"
          type:
            - array
            - "null"
        certificate_expires:
          format: date-time
          type: string
        draining:
          type: boolean
        hosts:
          description: Stations.
          format: int64
          type: integer
        leads:
          description: Stations.
          format: int64
          type: integer
        name:
          type: string
        not_ready:
          description: Why /readyz fails, if it does.
          type: string
        reachable:
          type: boolean
        revision:
          description: Of its copy of the directory.
          format: int64
          minimum: 0
          type: integer
        sync_ms:
          format: double
          type: number
        version:
          type: string
        zone:
          type: string
      required:
        - name
        - zone
        - address
        - reachable
        - revision
        - hosts
        - leads
        - sync_ms
      type: object
    RateRecord:
      additionalProperties: false
      properties:
        brake_mbps:
          description: The station's limit; 0 for none.
          format: double
          type: number
        demand_mbps:
          format: double
          type: number
        effective_weight:
          description: With any incident.
          format: double
          type: number
        estimate_mbps:
          description: Of the station's link.
          format: double
          type: number
        incident:
          type: boolean
        price:
          description: The weighted accuracy that one more Mbit/s of the link would buy.
          format: float
          type: number
        rate_mbps:
          format: double
          type: number
      required:
        - rate_mbps
        - demand_mbps
        - effective_weight
        - incident
        - estimate_mbps
        - brake_mbps
        - price
      type: object
    Reconciliation:
      additionalProperties: false
      properties:
        discard:
          description: Keep the directory's inventory and tokens, not the node's.
          type: boolean
        dry_run:
          type: boolean
        node:
          description: The node with the alarm directory_diverged.
          minLength: 1
          type: string
      required:
        - node
      type: object
    Record:
      additionalProperties: false
      properties:
        action:
          type: string
        actor:
          type: string
        detail:
          type: string
        time:
          format: date-time
          type: string
      required:
        - time
        - actor
        - action
        - detail
      type: object
    Recovery:
      additionalProperties: false
      properties:
        leader:
          type: string
        outcome:
          enum:
            - healthy
            - recovered
            - no_replica
            - failed
          type: string
        station:
          description: Empty for the directory.
          type: string
      required:
        - station
        - outcome
      type: object
    RecoveryRequest:
      additionalProperties: false
      properties:
        all:
          description: The directory and every station. Those that work are left alone.
          type: boolean
        directory:
          type: boolean
        stations:
          items:
            type: string
          type:
            - array
            - "null"
      type: object
    Sample:
      additionalProperties: false
      properties:
        accuracy:
          format: double
          maximum: 1
          minimum: 0
          type: number
        camera:
          type: string
        mbps:
          exclusiveMinimum: 0
          format: double
          maximum: 100
          type: number
      required:
        - camera
        - mbps
        - accuracy
      type: object
    Samples:
      additionalProperties: false
      properties:
        samples:
          items:
            $ref: "#/components/schemas/Sample"
          maxItems: 10000
          type:
            - array
            - "null"
        station:
          minLength: 1
          type: string
      required:
        - station
        - samples
      type: object
    SamplesTaken:
      additionalProperties: false
      properties:
        taken:
          format: int64
          type: integer
        unknown_cameras:
          description: Their samples were left out.
          items:
            type: string
          type:
            - array
            - "null"
      required:
        - taken
      type: object
    Session:
      additionalProperties: false
      properties:
        isolated:
          description: None of the node's groups has a leader that it knows, so another node may answer better.
          type: boolean
        name:
          description: Who acts, in the audit trail.
          type: string
        role:
          enum:
            - read
            - operate
            - detect
          type: string
        ticket:
          description: For an incident request that follows at once.
          type: string
      required:
        - isolated
        - ticket
        - name
        - role
      type: object
    Snapshot:
      additionalProperties: false
      properties:
        directory:
          contentEncoding: base64
          type: string
        fingerprint:
          description: Tells which secrets belong with it.
          type: string
      required:
        - fingerprint
        - directory
      type: object
    StationDevices:
      additionalProperties: false
      properties:
        cameras:
          description: Without those whose keys are revoked.
          items:
            $ref: "#/components/schemas/Device"
          type:
            - array
            - "null"
        meter:
          $ref: "#/components/schemas/Device"
        relay:
          $ref: "#/components/schemas/Device"
      required:
        - meter
        - relay
        - cameras
      type: object
    StationRow:
      additionalProperties: false
      properties:
        allow_pause:
          description: Whether cameras may be paused while their floors do not fit. Default true.
          type: boolean
        max_mbps:
          description: The most that the uplink ever carries. A new station needs it.
          format: double
          type: number
        name:
          type: string
        source:
          description: Names the row in error messages.
          type: string
      required:
        - name
      type: object
    StationStatus:
      additionalProperties: false
      properties:
        alarms:
          items:
            $ref: "#/components/schemas/Alarm"
          type:
            - array
            - "null"
        brake_mbps:
          description: 0 without a brake.
          format: double
          type: number
        cameras:
          format: int64
          type: integer
        committed_mbps:
          format: double
          type: number
        default_curves:
          description: Cameras without samples, which get a default curve.
          format: int64
          type: integer
        delivered_mbps:
          format: double
          type: number
        estimate_mbps:
          format: double
          type: number
        floors_mbps:
          format: double
          type: number
        granted_mbps:
          format: double
          type: number
        id:
          format: int32
          minimum: 0
          type: integer
        incidents:
          description: Cameras at incident weight.
          format: int64
          type: integer
        inventory_pending:
          description: A confirmed change has yet to take full effect.
          type: boolean
        leader:
          description: Empty if there is none.
          type: string
        max_mbps:
          format: double
          type: number
        name:
          type: string
        paused:
          format: int64
          type: integer
        price:
          description: The weighted accuracy that one more Mbit/s would buy.
          format: double
          type: number
        queue_ms:
          format: double
          type: number
        replicas:
          items:
            type: string
          type:
            - array
            - "null"
        seq:
          description: Of the newest grants.
          type: string
        silent:
          description: Cameras that are not heard.
          format: int64
          type: integer
        unleased:
          description: Cameras that are heard, but have no grant.
          format: int64
          type: integer
      required:
        - id
        - name
        - leader
        - replicas
        - seq
        - max_mbps
        - floors_mbps
        - estimate_mbps
        - committed_mbps
        - granted_mbps
        - brake_mbps
        - delivered_mbps
        - queue_ms
        - price
        - cameras
        - silent
        - unleased
        - paused
        - incidents
        - default_curves
        - inventory_pending
      type: object
    Status:
      additionalProperties: false
      properties:
        directory:
          $ref: "#/components/schemas/DirectoryStatus"
        healthy:
          description: There is no alarm anywhere.
          type: boolean
        nodes:
          items:
            $ref: "#/components/schemas/NodeStatus"
          type:
            - array
            - "null"
        stations:
          description: Those with alarms come first.
          items:
            $ref: "#/components/schemas/StationStatus"
          type:
            - array
            - "null"
      required:
        - healthy
        - directory
        - nodes
        - stations
      type: object
    Token:
      additionalProperties: false
      properties:
        name:
          description: Who acts, in the audit trail.
          type: string
        role:
          enum:
            - read
            - operate
            - detect
          type: string
      required:
        - name
        - role
      type: object
    Wish:
      additionalProperties: false
      properties:
        cameras:
          items:
            $ref: "#/components/schemas/CameraRow"
          type:
            - array
            - "null"
        stations:
          items:
            $ref: "#/components/schemas/StationRow"
          type:
            - array
            - "null"
      type: object
  securitySchemes:
    token:
      scheme: bearer
      type: http
info:
  title: Tidegate
  version: "1"
openapi: 3.1.0
paths:
  /healthz:
    get:
      operationId: health
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Health"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      summary: Whether the node's event loop runs
  /readyz:
    get:
      operationId: ready
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Health"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      summary: Whether the node votes in all its groups and could lead its stations, so that another may be stopped
  /v1/audit:
    get:
      operationId: audit
      parameters:
        - explode: false
          in: query
          name: since
          schema:
            format: date-time
            type: string
        - explode: false
          in: query
          name: limit
          schema:
            default: 100
            format: int64
            minimum: 1
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: "#/components/schemas/Record"
                type:
                  - array
                  - "null"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - read
      summary: The latest incidents and changes, oldest first, and who acted
  /v1/backup:
    get:
      operationId: backup
      parameters:
        - description: Read this node's own copy, which needs no majority but may be out of date.
          explode: false
          in: query
          name: local
          schema:
            description: Read this node's own copy, which needs no majority but may be out of date.
            type: boolean
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Snapshot"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: "The whole directory: nodes, inventory, key generations, revocations, tokens and audit trail"
  /v1/cameras:
    get:
      operationId: cameras
      parameters:
        - explode: false
          in: query
          name: station
          required: true
          schema:
            type: string
        - description: Include the learnt curves.
          explode: false
          in: query
          name: curves
          schema:
            description: Include the learnt curves.
            type: boolean
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Cameras"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - read
      summary: The rates of a station's cameras
  /v1/explain:
    get:
      operationId: explain
      parameters:
        - description: Needed if several stations have a camera of that name.
          explode: false
          in: query
          name: station
          schema:
            description: Needed if several stations have a camera of that name.
            type: string
        - explode: false
          in: query
          name: camera
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Explanation"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - read
      summary: Why a camera has its rate
  /v1/history:
    get:
      operationId: history
      parameters:
        - description: Needed if several stations have a camera of that name, or it has been removed.
          explode: false
          in: query
          name: station
          schema:
            description: Needed if several stations have a camera of that name, or it has been removed.
            type: string
        - explode: false
          in: query
          name: camera
          required: true
          schema:
            type: string
        - explode: false
          in: query
          name: from
          required: true
          schema:
            format: date-time
            type: string
        - description: Included; at most a day after from.
          explode: false
          in: query
          name: to
          required: true
          schema:
            description: Included; at most a day after from.
            format: date-time
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/History"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - read
      summary: What rate a camera had, and why
  /v1/incidents:
    post:
      operationId: raise-incident
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/IncidentRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/IncidentAnswers"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: Give cameras tenfold weight for a time; answers for each within 500 ms
  /v1/incidents/end:
    post:
      operationId: end-incident
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/IncidentTarget"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/IncidentAnswers"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: End the incidents that operators raised for cameras
  /v1/inventory:
    get:
      operationId: inventory
      parameters:
        - description: Read this node's own copy, which needs no majority but may be out of date.
          explode: false
          in: query
          name: local
          schema:
            description: Read this node's own copy, which needs no majority but may be out of date.
            type: boolean
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Wish"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - read
      summary: All stations and cameras
    post:
      operationId: apply
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/ApplyRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ApplyResult"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: Add, change or remove stations and cameras
  /v1/keys:
    get:
      operationId: keys
      parameters:
        - description: Default all.
          explode: false
          in: query
          name: station
          schema:
            description: Default all.
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: "#/components/schemas/StationDevices"
                type:
                  - array
                  - "null"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: The settings, with keys, of stations' meters, relays and cameras
  /v1/keys/issue:
    post:
      operationId: issue-key
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/CameraName"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Device"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: Give a camera a new key, which voids its earlier ones
  /v1/keys/revoke:
    post:
      operationId: revoke-key
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/CameraName"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/CameraName"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: Void a camera's key; its floor stays reserved
  /v1/nodes:
    post:
      operationId: add-node
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NewNode"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/NodeDuties"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: Add a node, which gets its share of the stations once it runs
  /v1/nodes/{name}:
    delete:
      operationId: remove-node
      parameters:
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/NodeDuties"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: Forget a drained node
  /v1/nodes/{name}/drain:
    delete:
      operationId: resume-node
      parameters:
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/NodeDuties"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: Put a drained node back into service
    put:
      operationId: drain-node
      parameters:
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/NodeDuties"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: Move everything off a node; repeat it to see what is left
  /v1/reconcile:
    post:
      operationId: reconcile
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Reconciliation"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ApplyResult"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: Take back, or discard, confirmed changes that the directory lost and a node kept
  /v1/recover:
    post:
      operationId: recover
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/RecoveryRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: "#/components/schemas/Recovery"
                type:
                  - array
                  - "null"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: Restart groups whose majority is lost for good, from the newest log within reach
  /v1/samples:
    post:
      operationId: post-samples
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Samples"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/SamplesTaken"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - detect
      summary: Teach a station's replicas how accuracy depends on cameras' rates
  /v1/status:
    get:
      operationId: status
      parameters:
        - description: List only this station.
          explode: false
          in: query
          name: station
          schema:
            description: List only this station.
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Status"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - read
      summary: The state of every node and station
  /v1/tokens:
    get:
      operationId: tokens
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: "#/components/schemas/Token"
                type:
                  - array
                  - "null"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: All tokens
    post:
      operationId: add-token
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Token"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/NewToken"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: Make a token
  /v1/tokens/{name}:
    delete:
      operationId: revoke-token
      parameters:
        - in: path
          name: name
          required: true
          schema:
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Token"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - operate
      summary: Revoke a token
  /v1/whoami:
    get:
      operationId: whoami
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Session"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - token:
            - any
      summary: The caller's own token
