# History

## The problem

An inquiry needs any camera's rate and its reason for any second of a week, after the loss of a node. That is 7 billion
camera-seconds for Tidewater, on servers whose real job must not wait for it.

## Options

- **Replay the Raft log.** It has every ladder, ten times a second, but keeping it for a week defeats truncation,
  and an answer would mean replaying from a snapshot.
- **The leader records, and replicates its record.** That adds traffic and a second log, and leaves a hole at each failover.
- **Every replica records what it has applied.** No traffic, and three independent copies. Followers do not
  allocate, so each entry carries a small note with the price, the brake and the paused cameras.

We built only the third. A minute of one station is laid out camera by camera, as differences, and compressed, since
most rates stand still. Files go in a folder for each hour, so that expiry is deleting a folder. They are not synced:
the other replicas cover a crash, and syncs would compete with the log's.

## Wrong guesses

- Replicas disagree when one is cut off: it records `lapsed` while the cameras are being served. We first preferred the
  replica that had applied an entry most recently. A restarted node replays its log in an instant and so looks freshest
  of all with the oldest state. The newest log position is the right measure.
- Records were first keyed by camera id. An inquiry is likely to concern a camera that has since been removed, whose
  name no longer resolves, so they are keyed by name.
- Expiry by date would let one wrong wall clock delete the whole week. It counts hour folders instead.
