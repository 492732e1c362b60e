# A voter with a lost store refused the only checkpoints there were

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** a sweep of seeds
- **Cases:** seed 61234, with `--voters`

## How it showed

The power failed just after the history's id had committed, and damaged the leader's store. Its log was whole. The other two voters waited for it for ever, while it asked each of them for a checkpoint, and ignored the offer.

## Cause

Only that voter knew that the entry with the id had committed. So the others' checkpoints were from before it, and named no history. `HistoryFence` drops such an offer at a node that has one.

## Fix

A node whose store has no history takes such a checkpoint if its own log has that very entry. The hash chain then proves that it is its own past.

## Tests

`HistoryFenceTest.aLostStoreTakesACheckpointFromBeforeItsHistoryOnlyIfItsLogHasThatEntry`. The seed passes too.

## Cost

None.
