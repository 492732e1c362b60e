# A voter's catch-up starts again after a long copy

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the replicated core
- **Cases:** consensus/voter-catch-up-never-ends-after-long-copy

## How it showed

After a copy of 100 s under steady writes, the voter acknowledged nothing while it applied its spool. The leader's log passed it, and it began a second, longer copy.

## Cause

`ApplyBacklog` limits growth from the least backlog since a checkpoint. A voter that rejoins Raft at first knows only its state to be committed, so the least was 0,
and the whole spool counted as growth.

## Fix

When a voter joins Raft, after a copy or a start, the baseline is taken from the end of its log.

## Tests

`CatchUpTest.aVoterThatIsSlowToApplyALongSpoolNeedsNoSecondCheckpoint`.

## Cost

A voter that cannot apply may take one more retention's worth of log after each start, as a listener does.
