# A stopping leader handed over to the slowest voter

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to elections
- **Cases:** stopping-leader-hands-over-to-the-slowest-voter

## How it showed

With one follower's syncs at 0.2 s, a leader's clean stop paused writes for 0.75 s. Release 0.4.0 took under 0.2 s.

## Cause

The fix that keeps the lead from a stopping voter chose through `VoterReplica.giveWayToOneOf`, which took the first fit follower.

## Fix

It takes the one whose log is furthest along, as `Leader.bestSuccessor` does. The same case then paused writes for 0.07 s. It costs nothing.

## Test

`StalledVotersTest.theSuccessorIsTheOneThatIsFurthestAlong`.
