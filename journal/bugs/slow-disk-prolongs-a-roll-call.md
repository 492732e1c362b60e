# One slow disk keeps the cluster down long after a power cut

- **Kind:** crash or hang
- **State:** open
- **Found by:** a sweep of the simulator, at seed 6005295 of `3540a8ed`

## How it showed

One of three voters took 781 ms for each sync, and then all three lost power. No write succeeded in the next 30 s. No safety check failed. It has not been tried on real processes.

## Cause

This is from the trace alone. After the power cut an election needs every voter, and the slow one's votes came late, so the first took 14 s.
That voter then needed a checkpoint. The leader stepped down for want of a quorum while it copied, and five more terms passed without a leader.

## What remains

No fix was tried, and no test shows it but the seed. Whether it recovers after more than 30 s is unknown.
