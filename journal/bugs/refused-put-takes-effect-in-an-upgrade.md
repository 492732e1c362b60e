# An S3 put that was refused takes effect during an upgrade

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of recorded histories
- **Cases:** testing/cases/records/refused-put-takes-effect-in-an-upgrade

## How it showed

Two overlapping attempts at one conditional put got 412 at different indexes, so the first refusal had not been remembered. With a leader of 0.4.0 and an upgraded node, a caller was told 412 for a lock, and its delayed first attempt then took the lock. Neither release does that alone.

## Cause

For a leader of 0.4.0, `NewFields.forFourthRelease` marks every SDK's id as tentative, so as to learn whether an answer is a repeat. That leader remembers no failed condition under a tentative id.

## Fix

A client marks such a refusal as forgotten. The S3 port then sends the write once more without the mark, so that the leader logs its refusal. If that attempt succeeds, the node [asks whose success it is](confirmed-refusal-takes-a-lock.md).

Leaving out the mark altogether would have let a leader of 0.4.0 drop forked workers' writes again. We first meant to leave this bug for later, until a fault run that upgraded from 0.4.0 failed on it.

## Tests and cost

`S3ConditionsTest.aRefusalThatAnOldLeaderForgetsIsDecidedAgain`, `SharedSdkIdsTest`, and CI's fault run from 0.4.0. Under a leader of 0.4.0, a failed condition takes one more round trip.
