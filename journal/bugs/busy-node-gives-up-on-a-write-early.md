# A busy node calls a write unknown while its leader is still at work on it

- **Kind:** other
- **State:** fixed
- **Found by:** `SmallNodeTest`, at a load average of about 80 on 32 cores

## How it showed

One of a crowd of the largest JSON batches got 504 from a cluster with no fault. With 20 to 40 busy loops on the nodes' four cores, 4 of 90 batches did.

## Cause

[Counting a write's 5 s from its arrival](abandoned-put-overwrites-later-write.md) shortened the wait for its outcome as well as its bound.
Those batches had spent 0.9 to 1.5 s in being read and parsed. The node gave up when the leader had had them for about 4 s. No connection broke, which was the other guess.

## Fix

`Forwarder` waits a whole 5 s from forwarding, as 0.2.0 did. `LeaderClock` still takes the bound from the arrival.

## Tests

`ForwarderTest.aWriteWithTimeLeftIsAwaitedForAWholeTimeoutMore` and `theClientCountsAWritesTimeFromItsArrival`, and `WriteRoutingTest.aLongerWaitForTheOutcomeGivesNoLaterBound`.

## Cost

While there is no leader, the 503 or 504 of a write that had waited comes later by that wait. A leader of 0.1.0, which ignores the bound, can be sent the write that much later.

## Limit

A leader that is so short of processor time that it needs over 5 s for a write still causes a 504, as the manual says.
