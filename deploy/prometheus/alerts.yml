# docs/monitoring.md says what to do about each alert.
groups:
  - name: tidegate
    interval: 10s
    rules:
      - alert: TidegateNoLeader
        expr: max by (job, station) (tidegate_station_has_leader) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.station }} has no leader, so its cameras send at the floor"

      - alert: TidegateNeedsRecovery
        expr: max by (job, station) (tidegate_station_alarm{code="needs_recovery"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.station }} cannot go on until a missing node returns or it is recovered"

      - alert: TidegateReplicaBroken
        expr: max by (job, station) (tidegate_station_alarm{code="replica_broken"})
        labels: {severity: critical}
        annotations:
          summary: "A replica of {{ $labels.station }} found its ledger broken and stopped"

      - alert: TidegateFloorsDoNotFit
        expr: max by (job, station) (tidegate_station_alarm{code="floors_do_not_fit"})
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "The uplink of {{ $labels.station }} carries less than its cameras' floors"

      - alert: TidegateMeterSilent
        expr: max by (job, station) (tidegate_station_alarm{code="meter_silent"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The meter of {{ $labels.station }} is silent"

      - alert: TidegateIncidentRefused
        expr: sum by (job, station) (increase(tidegate_station_incident_refusals_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "A camera's incident request was refused at {{ $labels.station }}"

      - alert: TidegateOperatorIncidentRefused
        expr: increase(tidegate_operator_incident_refusals_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "An operator's incident was refused for some cameras, through {{ $labels.instance }}"

      - alert: TidegateCamerasUnleased
        expr: max by (job, station) (tidegate_station_cameras_unleased) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} cameras at {{ $labels.station }} are heard, but get no grant"

      - alert: TidegateCamerasSilent
        expr: max by (job, station) (tidegate_station_cameras_silent) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} cameras at {{ $labels.station }} are not heard"

      - alert: TidegateNodeDown
        expr: up{job="tidegate"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: TidegateNodeAlarm
        expr: tidegate_node_alarm
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} raises the alarm {{ $labels.code }}"

      - alert: TidegateNoDirectory
        expr: max by (job) (tidegate_directory_leading) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The directory has no leader, so nothing can be changed"
