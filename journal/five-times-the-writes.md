# 100,000 writes a second

**Problem.** At 100,000 writes/s with one doubled second, 0.5.0 failed 10,000 to 87,000 writes at the client's limit of 65,536 calls, where 0.4.0 failed one at most.
The aim was no failure, a read p99 of 10 ms and a Ledgerview lag of 1 s, also with old records on the disk.

**Result.** Fewer writes fail, but **every one of those floors is missed**. The leader's `decide` thread is now the limit, at about 150,000 to 200,000 writes/s of the mix.

## Beside 0.5.0

`testing/bench/writes.py DIR 10000000 20000 100000` ran on an idle 32-core AMD EPYC virtual machine, with five voters on eight cores and 50,000 reads/s. The builds took turns.
An asterisk marks a run whose processors waited for the host for over 90 s in all. The new build also had other changes to listeners, and the batch goal that is described below.

| 100,000 writes/s | 0.5.0 | New |
|---|---|---|
| Failed writes, of 1.8 million | 850,223\*, 273,024, 34,965 | 45,571, 35,126\*, 0 |
| Read p99, ms | 188\*, 115, 94 | 103, 92\*, 58 |
| Ledgerview's lag p99, ms | 938\*, 971, 856 | 1,212, 1,286\*, 1,327 |

No answer was wrong. One run at 150,000 writes/s failed 388,808. The figures of the step at 20,000 were lost to a mistake in our filter of the output.
A run is only 17 s after 8 s of warm-up, so the doubled second sets every p99, and the generator's compiler was still busy in it. These tails are worse than those of longer runs.

## The client fed its own backlog

The search for slow reads walked every attempt in flight, and so every write, although a write is never hedged. It spaces its searches by 500 ns an attempt, on the assumption that one costs 25.
In a backlog they are not in the processor's cache. The watchdog walked the same calls ten times a second from another core.

These are profiles of a client with a full backlog, on a very busy machine.

| | Before | After |
|---|---|---|
| The search's share of the I/O thread | 41% | Under 4% |
| The watchdog's samples in 8 s, at one for each 2 ms | 473 | 5 |

Reads now have their own list. The watchdog skips calls that are younger than the shortest timeout that it has seen. Neither was timed alone, and we did not show that this is what changed after 0.4.0.

## What limits it now

These are percentages of a core in the doubled second of the new build's three runs: running, and waiting for a core.

| | Running | Waiting |
|---|---|---|
| The leader's `decide` | 61, 58, 76 | 32, 35, 17 |
| Its 16 to 18 `read-for-write` threads | 78, 78, 106 | 144, 167, 111 |
| Its request loop | 30, 31, 39 | 15, 21, 8 |
| The least busy voter, in all | 96, 83, 50 | |

So `decide` is never idle. It takes about 3.8 µs a write of the mix, twice [what overwrites take](peak-writes.md), and the one run that failed nothing is the one in which it waited least.
It waits although the voters leave about two of their eight cores idle. We suspect the readers, which it wakes in bursts: half of the writes are to new keys, and each of those needs a task, locks and a second visit.

We had suspected `BlobGuard`, `UncountedHolders`, `LeaderAnswers` and the check of held folders. The first three had no sample in 5,200 of a leader, since the mix counts no blobs and sends no idempotency keys. The last is a sixth of the log writer, which is under 1% of the leader.
But once any bucket counted blobs, every put of a location was decided twice, with a second round of reads between. Its count is now read in the first round. A test counts the rounds, and it was not timed.

## Old records on the disk

`RATE:cold-writes` overwrites loaded keys uniformly, while the voters' tables are dropped from the page cache ten times a second. So nearly every write reads the disk, where 40% would in the aim. Each ran once, and 0.5.0 was not run.

| Writes/s, doubled for one second | Failed | Write p99, ms | Read p99, ms | The 128 readers: running; waiting |
|---|---|---|---|---|
| 50,000 | 0 | 954 | 209 | 362; 1,548 |
| 100,000 | 1,142,444 | | 201 | 389; 4,032 |

The aim needs 40,000 disk reads a second, and 80,000 in the doubled one, plus about a tenth of a read for each write from the filters' false hits. At 0.1 to 0.2 ms each, that is 10 to 20 in flight, so the reads already overlap enough.
**The limit is the processor.** By estimate a read costs 40 to 50 µs of it, which is four cores at the peak, against about 5 µs for the disk's own share. The readers spend most of their time waiting for a core.
`ReaderPool` takes that wait for a slow disk, and adds threads, so an overload lowers the rate to about 40,000. The leader's `core` thread then waits too, which probably explains the reads' p99.

## Tried

| Change | Result | Kept |
|---|---|---|
| [Prefetch the rows of quiet buckets](bucket-row-prefetch.patch) | Finding and prefetching cached rows took 21% of `decide` before and after, on a busy machine | No |
| [End a view's batch where the log ended when it began](ledgerview-batch-goal.patch), since a busy view never counts as caught up | The lag's p99 above is a third worse than 0.5.0's. More commits probably leave less time to read the log. It was not timed alone, nor the build without it | No |
| [Keep one preempted read from raising `ReaderPool`'s mean](reader-pool-outliers.patch) | Never built or timed | No |

## A second look, with table F's traffic

That traffic is `iceberg`: half new keys, 40% deletes of old ones and 10% overwrites.

### The roofline

A four-core leader has 20 µs for each write of the doubled second. These are µs a write, by the figures above and [those of the peak](peak-writes.md).

| Request loop | `decide` | `apply`, `encode` and `core` | Collector | Reads, half of them from the disk | In all |
|---|---|---|---|---|---|
| 2.3 | 3.8 | 2.4 | 1 | 13 to 22 | 23 to 32 |

So four cores can do 125,000 to 175,000 a second, with compaction put off. The client's 65,536 calls then just about cover a doubled second, and a backlog is certain.

The readers' profile is flat: 28% is the kernel's read, 9% the index, 8% LZ4, 9% going to sleep, and the rest is spread over RocksDB's lookup. Its Java binding neither tells where a block lies nor has `io_uring`, so reads cannot be submitted together.
Of `decide`, tasks, locks and second visits are about a fifth, and new keys have half of that. **We had overrated both.**

### Why a backlog delays reads

We had blamed the readers for crowding out the `core` thread. With an eighth as many readers, the read p99 under an overload stayed at 50 to 140 ms, against 99, and the median at 2 ms.
The tail was the collectors'. The leader paused for 38 to 46 ms every two seconds, against 5 to 9 with no backlog, and a read check needs the leader. It holds 8,192 writes for each connection, and a write allocates 5.8 kB in all, in dozens of objects with no large one.
The generator, which holds up to 65,536 calls, paused for 216 ms, and that counts too.

### Each change alone, on a busy machine

One voter with three cores and 8 million keys was offered 70,000 writes/s, while its tables were dropped from the page cache. A scratch build changed one setting every 4.5 s, five times each. The machine's load was over 120, so times are about double an idle machine's.

| Medians, and the range of the first two | Thousands of writes/s | Mean pause, ms | Readers, µs a write | `decide` | Request loop | `core` waits for each second it runs |
|---|---|---|---|---|---|---|
| As it is | 49 (40 to 51) | 29 (21 to 34) | 30 | 6.6 | 2.8 | 2.6 s |
| [Only as many readers as fill the cores](reader-pool-by-cores.patch): 17 to 33, not 128 | 44 (39 to 52) | 33 (25 to 40) | 29 | 7.4 | 3.1 | 2.2 s |
| [Request loops rule out new keys](new-keys-on-loops.patch) | 53 (38 to 59) | 23 (19 to 31) | 23 | 5.8 | 9.1 | 3.0 s |
| [At most 2,048 writes in flight on a connection](write-backlog-fixed-limit.patch) | 46 (37 to 51) | 17 (12 to 19) | 30 | 6.5 | 2.8 | 2.9 s |

**None is in the product.**

- The smaller pool gained no throughput. A read costs the same with 128 threads, so the "collapse" above was probably just the cores' limit, with one disk read for every write.
- Ruling out new keys only moves the work, and onto the one loop that serves a client's connection. That loop then costs more than `decide`. The binding's cheaper `keyMayExist` reports a failed read as an absent key, so it cannot be used.
- The fixed limit nearly halves the pauses. But by [the peak's figures](peak-writes.md#beside-030), 4,096 in flight already cost a tenth of the peak, and 512 two thirds.
  [A limit that applies only while 2,048 writes wait to be decided](write-backlog-when-behind.patch) avoids that. It held the queue there, but the pauses stayed at 26 to 32 ms, against 25 to 33. We suppose that the rest were awaiting their commit on the busy disk.

`decodeToApply` still hashes old values of over 128 bytes when no audit runs. The hash did not show in a listener's profile, where all decoding is 7% of the `core` thread, and a large store is being audited most of the time.

### Table F's row, on 32 cores

**All of its floors but the lag are missed by far.** The likely cause is [the listener's merges](#why-the-voters-took-the-reads). This was `full_size.py`'s `writes` cluster with 25 million keys: three four-core voters with little memory, one four-core listener, 50,000 reads/s and 100,000 writes/s.
A scratch build changed the settings between steps of 18 s, each with a doubled second. The host kept 4 to 10% of the time. 0.5.0 was not run, and no answer was wrong.

| In order | Failed writes, of 1.9 million | The median second's read p99, s | Lag p99, ms | The leader's longest pause, ms |
|---|---|---|---|---|
| As it is | 1,169,933 | 3.3 | 303 | 22 |
| The fixed limit | 1,342,740 | 4.4 | 313 | 19 |
| As it is | 1,285,478 | 2.7 | 122 | 29 |
| The smaller pool | 1,190,584 | 6.9 | 469 | 35 |
| Both, and new keys on the loops | 1,408,912 | 6.5 | 387 | 21 |
| As it is, but views commit after 250 ms | 1,296,354 | 2.0 | 322 | 27 |
| As it is | 1,323,100 | 6.4 | 261 | 22 |

So the cluster did 27,000 to 40,000 writes/s, a quarter of the roofline, and no change helped. The lag says little, since Ledgerview saw only that rate.

**The reads seem to have gone to the voters.** The listener used under 0.75 of its four cores, and its request loops under 0.14. The three voters used 10.5 to 11.2 of their twelve, read up to 2.5 pages a write, and even the leader answered lists.
A last step at 20,000 writes/s failed no write but 172,114 reads, with the voters as busy, and a lag p99 of 106 ms.
We counted neither reads nor refusals at each node. So these runs measure neither the write path alone nor the four changes, and the collectors explain only the tail of the runs above.

### Why the voters took the reads

**The listener cannot merge that many writes, so it passes `--max-lag` and stops serving.** Clients then turn to the voters, as they should. A store takes one step of merging at a time, and once two buffers wait, `apply` takes turns at that too.
So a listener that is behind uses under one core, however many it has, and looks idle. We saw this with the row's cluster and 4 million keys, on four cores of a busy machine. The 32-core run was not repeated, so there it is an inference.

| Writes/s; reads/s | The listener's cores | `merge_backlog_ratio` | Its staleness | It answers; refuses, a second | Voters answer | Failed reads |
|---|---|---|---|---|---|---|
| 2,000; 5,000 | One of its own | 0 | 0.04 s at most | 5,000; 0 | Up to 3 | 0 |
| 15,000; 5,000 | The same | 0.5, then 1 | Up to 1.4 s | All, unevenly; up to 12 | Up to 14 | 0 |
| 12,000; 8,000 | Four, shared with all else. It used 0.4 | 1 | **5 to 16 s** | **0**; up to 100 | 400 to 2,000 | **126,400** |

To find its limit, we paused the listener during 378,000 writes, and let it catch up with no traffic on the four cores. Each ran once, with a cold compiler.

| Build; buffers and runs | Seconds | CPU of `apply` and merges, s | Bytes merged for each write |
|---|---|---|---|
| `f4d3b386e`; divided by 50, on a new store | 21.6 | 12.9 | 1,530 |
| `23131bdba`; the same | 25.6 | 12.8 | 1,630 |
| `23131bdba`; the same, on a store that had been used | 12.9 | 8.2 | 1,280 |
| `23131bdba`; not divided, and no memory limit | 4.5 | 2.3 | 87 |

That is 15,000 to 29,000 writes/s on 0.5 to 0.75 of a core, as on the large machine. There, the step at 20,000 writes/s began without waiting for the listener, which probably still had the earlier steps to replay.

The other suspects were wrong:

- **The absent listeners** exist only in `RangeWatch`. They have no address and are in no directory, so no client counts them. All three rows above had them.
- **Refusals for merges** are at most one for each ten answers, and a client keeps such an overload with the listener. That is the second row.
- **A regression.** The two builds cost the same, and the code that merges did not change between them. The watch for a hung disk never fired.
- **The memory limit.** Without it, the listener fell behind too.

**How much of this is the scale model's is open.** Dividing makes a store [sync more often](merging-less.md#falling-behind), but here the merging threads were mostly running, and 1,300 bytes a write is what we expect at two billion keys.
The undivided store is no fair test, since it hardly merged. So we left the divisor in the row: without it the row would hide a limit that a large listener may well have.
The row now reports who answered the reads. The whole row at 0.12 times its rates showed 3,631 reads/s at the voters, and none at the listener. We did not trace why the voters were so busy, or how many writes they take with no reads.

The script also waits for ever if its listener keeps no ranges. That happened once, when we restarted a small store that had grown.

## To try next

1. [Several key ranges now merge at once](merging-on-several-cores.md), and the row was run again. It remains to time one listener with real buffers and a deep store, under `iceberg`'s writes.
2. Keep a waiting write as its bytes, and parse it only when its turn comes. The backlog would then cost the collector nothing, at any limit.
3. Let followers look up old records for the leader. Their cores and disks are idle, and it is the only way that we see to 200,000 a second on four cores.
4. A voter that answers 16 lists in a minute starts counting rows for `DeletedRanges`. That took 33 to 42% of a core in one run of 0.5.0, at the normal priority, just when the voters had none to spare.
