# `upgrade` misses an old listener that is between parents

- **Kind:** other
- **State:** narrowed
- **Found by:** one failure of `UpgradeTest`, and a model-written reading of the known faults of 0.4.0
- **Cases:** none

## How it showed

The format level was raised while a listener still ran the old release, which was then shut out.

## Cause

A listener without a parent is in nobody's report. The leader looked twice, 3 s apart, and missed one that was away both times.

## Fix

The leader already remembered missing listeners for `status`. `upgrade` now waits for any that it heard within 30 s, unless its last report had the new level. A voter that has restarted waits as long for those in its contacts,
and any voter waits 3 s after it first hears of a leader. That replaces the second look.

## Tests

`MissingListenersTest`, and `UpgradeRefusalTest.anOldListenerThatHasLeftTheTreeHoldsItUpForAWhile`. Both fail if the leader waits for no missing listener.

## Cost

After you stop an old listener for good, `upgrade` names it for 30 s, and may have to be run again.

## What remains

Nobody registers a listener, so one that is unheard for longer, or that the leader has never heard, cannot be told from a retired one. It serves nothing until it is upgraded.
`MissingListenersTest.anUpgradeWaitsForAnOldListenerThatHasBeenAwayForAMinute` is expected to fail.
