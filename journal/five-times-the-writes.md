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

## To try next

1. Size `ReaderPool` by the time that reads wait for the disk, and not for a core. Start with the patch above.
2. Let the request loops rule out new keys by the filters, before `decide` sees them. Half of the writes would then need no task and no locks.
3. Read old records from one thread through Linux AIO, as listeners do, in place of a thread for each read.
4. A voter that answers 16 lists in a minute starts counting rows for `DeletedRanges`. That took 33 to 42% of a core in one run of 0.5.0, at the normal priority, just when the voters had none to spare.
