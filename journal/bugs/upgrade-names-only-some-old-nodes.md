# `upgrade` named only some of the old nodes

- **Kind:** other
- **State:** fixed
- **Found by:** one failure of `UpgradeTest` in CI
- **Cases:** none

## How it showed

Just after the leader's restart, `upgrade` said `upgrade these nodes first: listener-3, voter-2, voter-3`. It left out `listener-2`, which was as old. An operator who went by that list was refused a second time. The level was not raised.

## Cause

The leader [waits for listeners that are between parents](upgrade-misses-a-listener-between-parents.md) before it accepts, but did not before it refused. Its restart sends its children to other parents, and the test asks within milliseconds of its return.
The failed run's logs were not kept, so it is not known whether the listener was missing from the directory, or was listed without its level. The fix covers both.

## Fix

A refusal is final only when the leader awaits no listener. Until then it answers that it is busy, names both the old nodes and the awaited ones, and the command asks again.

Repeating the test's first steps did not show the bug in 24 tries. Stopping a listener shows it every time. Adding the remembered listeners to a final refusal was rejected, since it could [call one old that had just been upgraded](upgrade-calls-moved-listener-old.md).

## Tests

`UpgradeRefusalTest.anOldListenerThatHasLeftTheTreeIsNamedBesideTheOthers`, which failed without the fix, and `ClusterLevelTest`. `UpgradeTest` is unchanged.

## Cost

A refusal can take 3 s after the leader's start. For 30 s after an old listener stops, the command gives its list only at its timeout, with the exit status of an unavailable cluster.
