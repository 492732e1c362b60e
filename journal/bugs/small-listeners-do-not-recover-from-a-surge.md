# Small or cold listeners recover slowly from a surge

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** a model-run reading of the journal and the manual's caveats
- **Cases:** testing/cases/clients/reads-fail-beside-idle-followers

## How it showed

After a surge, reads failed for 5 s more. Restarting all listeners under load failed about a million reads, and slowed writes to a p99 of 514 ms. One later run recovered.

## Cause

Reads starve the merges, a cold listener takes its whole share at once, and voters take the reads that are left.

## Fix

An overloaded listener stops reading, keeps its turns short, and refuses a share of its reads while they are late or its merges are behind. [listener-overload.md](../listener-overload.md) has the runs.
A one-core listener with its store in memory was normal again a second after a surge from callers that shrink their windows, as the Java client does.

What remains: callers that keep thousands of reads in flight on each of 200 connections waited 6 s for those to drain. When all listeners restart under load, voters now limit their reads for the sake of writes, and clients ease listeners in. In [one small run](../many-clients.md#losing-and-restarting-every-listener), writes suffered less, but reads were slow for 15 s and some failed.
[On separate machines](../twenty-listeners.md#every-listener-is-killed), followers bore 150,000 reads/s with no listener, and 515,000 reads failed once the first listeners were back: clients left the followers as soon as any listener could serve.
[Followers now keep what returning listeners have no room for](../listener-outage.md), which took one small run from 23,291 failed reads to none. Reads beyond the followers' capacity still fail in a long outage.
[On the separate machines](../twenty-listeners-at-the-release.md#every-listener-is-killed), none then failed at 150,000 reads/s, and 2.3 million at 400,000.

**Reads also failed beside idle followers.** A client let each follower owe only 64 reads, so the round trip set its rate. That may be why followers under 80% busy answered 137,000 of 150,000 reads/s.
A follower may now owe as many as it answers within 50 ms beyond its quickest round trip. The leader keeps the limit of 64. In the case, 22,770 of 280,000 stats failed before, and none after, in one run each.
The cost is that one client can now keep a follower's readers fully busy. We did not measure what that does to writes; `ReadAllowance` still paces reads when commits are slow.

## Tests

`SeededOutagesTest` restarts every listener at three quarters of the followers' capacity. 19 of its 24 seeds failed before.

`MergeBacklogTest.itRefusesSomeOfASurgeOfReads` failed before the fix. The simulator has no processors, so the test stalls a listener's merges until its write buffers are all full.
`LoopTurnsTest` checks the share of refusals, and `BatchedReadsTest` that a connection is not read behind many waiting reads.

Three cases of `ListenerOutageTest` failed before the change to the client. [A later fix](overload-spreads-through-key-ranges.md) lets followers help in any overload.

`ReadRoutingTest.aListenerThatReturnsColdDelaysNoReadByMuch` passes: one cold listener among warm ones is not the cause. To see it, run `bench --workload overload` against one-core listeners.

## What remains

Reads beyond the followers' capacity wait in the client, and fail once its queue is full or their time is up. `ListenerOutageTest.noReadFailsInALongOutageAtTwiceWhatFollowersCanAnswer` is expected to fail. No routing can save them.
At 400,000 reads/s, the leader could add only about 70,000 to the followers' 270,000, and listeners' failures must not hold up its writes.
