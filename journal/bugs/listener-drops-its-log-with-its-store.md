# A listener that replaces a damaged store deletes its sound log

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the change stream
- **Cases:** testing/cases/stream/listener-drops-its-log-with-its-store

## How it showed

Only one listener's log still had 40 acknowledged puts. It stopped, its store was damaged, and the lead moved while it was away. Once it had copied a checkpoint, it gave `CursorCompacted` for all 40.
A node that copies a checkpoint is meant to keep the committed part of its old log. With no move of the lead, it gave all 40. Release 0.4.0 loses them too.

The checkpoint must be installed before the listener has fetched the new term's entries. The case copies a small store from another listener.

## Cause

`Applier.joinLogToState` gives the log's base as the last known commit, though all of a listener's log is committed. If the log ends in an earlier term than the checkpoint, only the rest of the base's term is kept. A voter's note of commits covers this, but a listener writes none.

By reading, the same happens with no damage if a power cut leaves a listener's store ahead of its log, with an election between the two.

## Fix

A reset no longer asks how far the log was committed. It keeps the log, and [the eras prove each entry](kept-log-gives-a-lost-branch.md#fix) when it is read. The segments name their own membership, so the proof needs no store.

## Tests

`DetachedProofTest.aLogThatOutlivesItsStoreIsGivenThoughTheLeadHasMoved`, and the seeded model there.
