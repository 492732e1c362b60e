# The Java client misjudges a snapshot's or a stream's position

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of the clients
- **Cases:** client/snapshot-gives-false-wrong-cluster-after-abort, testing/cases/clients/stream-far-behind-reports-no-lag

## How it showed

- After an abort through `snapshot.uploads()`, the snapshot's next page failed with `WRONG_CLUSTER`.
- A new stream, or one from `withObjectModel()`, reported a lag of 0 until its first read.

## Cause

- The write raises the index of the snapshot's own `Scope`, which then takes the pin for a log that went back.
- `ChangeStream.newestIndex` starts at 0, and is not passed on.
