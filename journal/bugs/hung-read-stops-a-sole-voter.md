# One hung read stops a sole voter's batches, or a bucket's deletion

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** a model-written reading of the known faults of 0.4.0
- **Cases:** none

## How it showed

In the simulator, one read for a batch hung on a sole voter, and neither that batch nor the next was answered. In the pipeline's tests, a search that hung refused the retries of a bucket's deletion.

## Cause

The only cure for a hung read was [a handover](one-hung-read-stops-batches.md). Its write kept its locks, and kept every later write in memory. Any unfinished read also stopped the idle log's entry a second.
A retry always joined the search that was under way.

## Fix

`UndecidedWrites` refuses the oldest write with `Unavailable` once none of its reads has ended for 10 s. A read that no write waits for no longer holds back the idle log's entries.

A search can take long on a sound disk, so it is not given up. After 30 s a retry starts it once more, and the first of the two to end counts.

## Tests

`StalledVotersTest.aSoleVoterGoesOnWithoutAHungRead`, `SlowReadTest.aWriteWhoseReadHangsIsRefusedAndStaysSoIfTheReadEnds`, and in `SlowBucketDeletionTest`, `aSearchThatHangsIsMadeAgain` and `aLongSearchIsRepeatedOnceAndOnlyTheFirstToEndCounts`.

## Cost

A write is also refused if its reads only queue for 10 s. A search of over 30 s runs twice. Each hung read keeps its thread, so a block that hangs at every read still uses up a pool in the end.
