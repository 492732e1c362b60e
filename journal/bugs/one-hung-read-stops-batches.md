# One hung read stops every large batch, and the leader stays

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of overload
- **Cases:** stress/hung-read-of-one-batch-stops-all-batches

## How it showed

The read of an old record for one batch hung. Every later batch of 32 keys failed, while single puts went on and all voters were ready.

## Cause

Bulk reads were not timed. Other reads were timed by comparing two counters, so any read that ended hid a hung one.

## Fix

`OldRecordWaits` follows the oldest unfinished read of each pool. The leader hands over when one has lasted 1 s, or 2 s for a bulk read.

Only a leader does these reads, so no follower can show that it would be as slow. A read that is long anywhere would pass the lead round for ever. So the
successor of a leader that gave way gets 5 s for a read until it has served well, and quick moves in a row double that.

## Tests

`StalledVotersTest`: `oneHungReadAmongManyThatEndMovesTheLead` and `aReadThatIsLongOnAnyLeaderMovesTheLeadOnceAndEnds`.

## Cost

Each read from the disk is added to a set, and removed again. A successor whose own reads hang keeps the lead for 5 s, or up to 160 s after many quick moves.

A sole voter has no successor, and has [its own fix](hung-read-stops-a-sole-voter.md).
