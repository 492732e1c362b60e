# Reads waited for seconds at a node that refused almost none

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** the counters of [the run at full size](../where-the-time-goes.md#the-restart)

## How it showed

Cold listeners took 0.3 to 2.3 s over the mean read, and refused 1%. A follower took up to 8 s, refused none, and worked on lists whose callers had given up.

## Cause

A node timed only the wait for its loop's turn. The queues for the disk, the workers and a connection's share were bounded by count. A client's window grew with each quick stat, so it never shrank for the lists that those overtook.

## Fix

Each of those queues takes only what it has lately served in 250 ms, by `WaitLimit`. A client's window follows the rate at which the node answers. See [the design](../reads-under-overload.md).

## Tests

`WaitLimitTest`, `FairShareTest.listsThatWouldWaitLongBehindTheirConnectionsOthersAreRefusedAsTheyArrive`, `LoopReaderTest.behindASlowDiskFurtherReadsAreRefusedAtOnceButNotAModestCredentials` and `FairWorkersTest.aCredentialWhoseTasksWouldWaitLongIsRefusedButNoModestOne`.

## Cost

A read that waits for the disk updates a count for its credential. A caller that keeps over 250 ms of reads at one node gets refusals, where it used to wait.
