# The smallest listener ran out of heap

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** `SmallestListenerTest.itFollowsALongRunOfTheHeaviestOverwritesBesideLargeReads`
- **Cases:** none

## How it showed

A listener with a heap of 64 MiB followed entries of 11 MB and answered stats of 1,000 large records. It ended with `OutOfMemoryError`.
At `d44f472f` the test failed once under Maven, and six times in six with JUnit's console launcher and a larger class path.

## Cause

A heap dump showed 43 of 61 MiB in use, and `PeerLink` asking for 11 more in one piece, for the next entry.

| Holder | MiB |
|---|---|
| The directories of the jars on the test's class path. The release's take about 2 | 11.3 |
| The entry before, already applied and written. `LogTail` kept its last entry, though its bound was 2 MiB | 10.7 |
| The write buffer with that entry's rows | 9.4 |
| The tail's ring | 1.6 |
| Remembered lists and buckets | 0.9 |
| All else | 9 |

We had suspected the new caches, wrongly. The largest jars are Hadoop's, which the test's nodes inherit. They used up a margin that was already too thin.

## Fix

- `LogTail` holds an entry that exceeds its bound by a soft reference. Children are still fed from memory while the heap has room, and otherwise from the disk.
- A listener kept its parent's window closed only once a heavy entry was committed. So the next could come with the news of that commit. It now closes the window
  when the entry arrives. It opens it after a second without a commit, since the entry may have to be replaced.
- The log writer's backlog could reach 24 MiB in any heap. It is now an eighth of a small one. That was found by reading.

The test's heap, workload and class path are unchanged.

| The most in use after a full collection, of 61 MiB, in one run each | Before | After |
|---|---|---|
| One batch at a time, beside large reads | 55, and then it died | 50 |
| Four batches at a time | 52 | 45 |

These include the jars' 11 MiB, and were taken with `-XX:MarkSweepDeadRatio=0 -XX:SoftRefLRUPolicyMSPerMB=0`. Both workloads now also pass with `-Xmx58m`.
The three changes were not measured apart. Keeping heavy entries outside the heap was not built: only a collection would free them, so the process would grow instead.

## Cost

A heavy entry, of over 2 MiB, no longer crosses the network while the one before it awaits its commit.

## The collector

The test uses the serial collector. With a node's default flags, 64 MiB is eight regions of G1. The test then still fails with all its jars. It passed, once each,
without the largest jars, and with G1's own region size. The manual's advice for this heap now names the serial collector.

## Tests

`SmallestListenerTest`, which has gained `itFollowsTheHeaviestOverwritesWhenTheyAreSentTogether`. That one passed before the fix too.
The test that had failed passed ten times in ten with the console launcher, and twice in two under Maven.
The simulator's entries are light, so 300 seeds were run once with `HEAVY_BYTES` at 150. All passed.
