# Restarted listeners stayed overloaded, beside idle followers

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** [the run at full size](../where-the-time-goes.md#the-restart)

## How it showed

A minute after twenty listeners had restarted under 400,000 reads a second, half of all reads still missed their pools. From 30 s on, clients sent the followers nothing, and over half of the reads failed.

## Cause

A client passed a slow owner's reads to the next listener. That one needed its disk for them, lost its own keys from memory, and became slow too. Followers helped only for a fixed time after an outage.

## Fix

While several owners are late, each keeps its ranges and gets what it answers promptly. The rest goes to prompt followers, then to prompt listeners, and otherwise waits. [The design](../reads-under-overload.md) has the options.

## Tests

`RestartedFleetTest`, `OverloadedCrowdTest` and `OverloadTest.followersWithRoomTakeTheExcessBeforeAnyReadWaitsLongAndNoMoreAfterIt`.

The tests that required idle followers beside overloaded listeners now require that the leader is spared, and that a follower without room is only probed.

## Cost

Followers get reads, and connections, in any overload of the listeners. [Their own limit](voters-reads-slow-their-writes.md) protects the writes.
