# The tail and the cost of lone requests

## Problem

A two-core listener with TLS, most of its store on disk, and one request in flight on each of 1,536 connections held at best 20,000 reads/s within a p99 of 10 ms. Half a core was idle when it failed. The floor is 30,000.

**Outcome.** The trace found two costs of the collector, and both are now smaller. **We have not shown that the p99 fell.** No idle machine was free, and on the busy one every build had a p99 of 130 to 450 ms.
A lone stat and a direct HEAD are only slightly shorter, so their targets of 1.3 times a bare server and 1.85 times nginx are missed.

## Method

One voter, a listener with a heap of 256 MiB, 7.2 million keys, and a generator in C that checks every answer. No answer was wrong.
The machine was a virtual AMD EPYC with a load of over 100 on 32 cores, whose host took 15 to 40% of the listener's time. A read cost over twice its usual CPU, so the listener was saturated at 12,000 reads/s. **Trust counts and shares here, and not times.**

[A patch](lone-requests-trace.patch) logged when a sample of reads arrived, passed their check and ended, and when each check was answered. We joined that with the JVMs' safepoint logs, and with `perf`'s record of every switch and wake-up on the two cores.

## The collector

Each request writes to its connection's long-lived objects. Between two collections that dirtied about 10,000 of G1's cards, or over six for each connection. A batching client dirties them once for dozens of reads.

- **The refining thread went ahead of the loops.** It cleans those cards, and took 14% of a core, in runs of up to 26 ms with the host's share. [The loops are nicer than every thread that is not listed](bursts.md), and this one was not listed.
  It was the largest cause of the loops' waits of over 1 ms. A loop is pinned, so its reads cannot move to the other core, even if that is idle. We infer that this is how the tail grew beside idle time.
- **The heap had an eden of 16 MiB,** since the young generation was 12% of it, in regions of 8 MiB. A read allocates about 2 KB, and small merges allocate buffers for each run. So it was collected two to three times a second here, and up to eight under S3 reads.
  Each pause scans thousands of cards, however small the eden. The default heap of 2 GiB has 15 times that eden at the same rate of garbage, so **part of the old figure came from scaling the heap down with the keys.**

Each row has one to three steps of 5 s, at 12,000 reads/s and 10,000 writes/s.

| | Refining, % of a core | Pauses a second | Mean pause, ms | Time paused | Slow reads near a pause |
|---|---|---|---|---|---|
| Before | 13.8 | 2.6, 2.8 | 16, 19 | 4.2, 5.3% | 27, 28% |
| No concurrent refining (`-XX:-G1UseConcRefinement`) | 0 | 2.8 | 17 | 4.9% | 37% |
| **Refining behind the loops, and a young generation of 30%** | 1.9, 2.1, 2.4 | 0.6, 0.6, 0.8 | 32, 24, 20 | 2.0, 1.5, 1.6% | 16, 13, 5% |

The two changes of the last row were not timed apart. The count of pauses comes from the second alone. **Pauses are rarer but longer,** which should help a p99 and may harm a p99.9. Those runs also had the fault with `core` that is described below.

The root script asks the JVM for a listener's heap. From 256 MiB up to the default 2 GiB, it gives the young generation 256 MiB or 30%, whichever is less. Smaller heaps have no room to spare. Voters and the nodes of local clusters are unchanged.

| Lost | Why |
|---|---|
| No concurrent refining | The pause scanned 10,200 cards, against 3,800 in an earlier run with refining. Its length here was within the noise. The count has no bound under other traffic |
| A young generation that G1 sizes, up to 256 MiB | G1 kept it at the minimum whenever pauses neared its goal of 10 ms, although most of a pause does not depend on the size |
| `-XX:MaxNewSize=256m` and 30% in the flag file | Not run under load. The manual's small listeners use the serial collector, where that would give the young generation their whole heap |
| 30% of every heap | Not run. The default heap would copy two and a half times as much of its write buffer in each pause |
| `credentials` and `disk-space` as nice as the loops | The first runs for 3 ms twice a second, to look at every connection. But `core` starts with its first task, and **inherited the lower priority** from one of them. Its waits rose from 13% of the time to 24 to 27. Undone |

## The path

Shares of the loops' CPU at saturation with 512 connections, by async-profiler, before the changes below:

| | Kernel: sockets | TLS, with Netty's handler | The store and the disk | Decoding, rights and scheduling | Building the reply |
|---|---|---|---|---|---|
| Native | 29% | 18% | 22% | 13% | 6% |
| S3 | 19% | 13% | 9% | 31%, of which HTTP 6 and the signature 7 | About 15% |

So removing all of our own code around a native stat could save about a fifth. Parsing the first read again is 3% of the loops' CPU, and 35% of what they allocate.

| Change | What it removes | Timed |
|---|---|---|
| A lone read's reply takes a buffer of its own size, and not 16 KiB | With many replies waiting, as when refusing, the allocator took 5% of the loops, mostly to zero new chunks | No |
| An HTTP/1.1 response that the socket takes at once is not watched | A listener object for each response, and a timer each second for each busy connection | No |
| The replies' shared fields are encoded once for each loop. **Undone** | About a tenth of the loops' allocation. It kept state for each thread, which the request state machines may not. It is in the commit "Make a lone request's reply cheaper to send" | No |

We did not cache a connection's envelope. The Java client's requests carry the newest index that it has seen, so only the generator in C would have hit that cache.

## What to try next

1. Time the old and new builds on an idle machine, with the trace.
2. Write less to a connection's long-lived objects. JDK 26's cheaper write barrier may do as much.
3. Take the session's index out of the envelope, so that a batch needs no second parse.
4. In its first minute the optimizing compiler has the loops' priority, and took 22 to 37% of a core here. Measure only after that.
5. When a listener lags, callers that retry at once keep its loops busy with refusals, which took 40% of its CPU while `apply` got 15.

The `core` thread's cost for checks and writes was profiled and not changed. Beside 500 writes/s, over a quarter of it went on sending checks, and a tenth on waiting for sockets.
