# The Java client misjudges a snapshot's or a stream's position

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the clients
- **Cases:** client/snapshot-gives-false-wrong-cluster-after-abort, testing/cases/clients/stream-far-behind-reports-no-lag

## How it showed

- After an abort through `snapshot.uploads()`, the snapshot's next page failed with `WRONG_CLUSTER`.
- A new stream, or one from `withObjectModel()`, reported a lag of 0 until its first read.

## Cause

- The write raises the index of the snapshot's own `Scope`, which then takes the pin for a log that went back.
- `ChangeStream.newestIndex` starts at 0, and is not passed on.

## Fix

- **A snapshot's position never moves.** No reply raises it, and writes through `snapshot.uploads()` go through the session that owns the snapshot, which so sees them.
- **A lag is 0 only once a read has shown that.** Before the first read it is the distance to the session's index, and at least 1. `withObjectModel()` passes on the newest index, and also the eras, which `cursorAfter` needs. `Long.MAX_VALUE` was rejected, since callers add the lag to an index.
- A timeout of a year no longer throws at a long wait for changes. The sum of the two was checked as if a caller had set it.

## Test

`SnapshotTest`
