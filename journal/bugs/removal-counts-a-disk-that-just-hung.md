# A removal counts a disk that has only just hung

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** a model-written reading of the known faults of 0.4.0
- **Cases:** none

## How it showed

In the simulator, one disk of three hung. The removal of a sound voter was asked for at once, and was logged, although the two that remained could commit nothing.

## Cause

A [hung disk](voter-with-hung-disk-counts.md) shows a second after it is owed an entry. The request waited only for an answer to a heartbeat, which needs no disk.

## Fix

A removal is judged only once each voter has stored a further entry, or has ceased to count (`DiskProof`). After 3 s it is judged anyway, so a log that stands still cannot block it. No quorum rule changed.

## Tests

`StalledVotersTest.aDiskThatHungJustBeforeARemovalDoesNotCountForIt`.

## Cost

A removal takes up to 1 s longer in an idle cluster, and up to 2 s if a disk has just hung.
