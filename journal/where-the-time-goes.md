# Where the main job's time goes

## The question

One machine has no room for five voters, twenty two-core listeners and generators for 400,000 reads/s, and its packets are far cheaper than a network's.
So only separate machines can say where the time goes in each phase of the main job, when the store is larger than the listeners' memory: the fill, the first minute, steady traffic, doubled writes, a restart of all listeners, and a failover.
The smallest cluster that answers it is Tessellate's own, with six generators: 128 cores.

[The last section](#after-the-work-on-speed) repeats the run after the changes that it led to.

## Outcome

**The largest gap is not a slow phase, but a collapse.** After a restart of all listeners at the brief's load, the cluster never came back: 16 of the 20 ran out of heap, and 8.9 million reads failed.
The other phases are within two to four times of their limits. None of 197 million answers was wrong, no write failed, and Ledgerview's totals were exact after each of the three runs with full traffic.

## What was run

The code of `e2956b44a`, with TLS, trained caches, 50 million keys of the mix, 400,000 reads/s and 20,000 writes/s, with the doubled second. That is the stand-in for two billion keys.
Five voters had eight cores, twenty listeners two, and six generators eight, on AMD EPYC virtual machines at least 2 ms apart. Each figure is from one run, which took 41 core-hours in all.

A listener had `-Xmx512m --memory 265MiB`, so its pool held a tenth of its store of 2.6 GB. Its write buffers were the real ones for that heap, but its store was fresh. The voters' data fitted in their memory.
**These machines' packets pass through tunnels on their own cores,** which took about 0.8 of a listener's two. The hosts kept another 14 to 15%.

`machines.py` ran it, and its steps `report`, `fill` and `shares` give the figures. They come from the kernel's counters, each second.

## The table, before this round's work on speed

Shares are of the listeners' cores. "Kernel" is mostly sending and receiving. "Kept" is what the host withheld. Waiting for the disk was never over 1%.

| Phase | It took | The limit | Half; 90%; last | Computing; kernel; kept; idle | Why the last were last |
|---|---|---|---|---|---|
| The fill: twenty empty listeners, under the writes and 2,000 reads/s | 59 s | 21 s: one copy, at the best rate of any hop | 49; 57; 59 s | 26; 28; 5; 41% | They waited for others, at the ends of chains of about five |
| The first minute of full traffic | Reads: p50 21 ms, p99 86 | 4.5 and 29 ms: the bare program's two round trips | | 33; 43; 14; 11% | Threads queued for a core, where compilers took 0.1 |
| Steady traffic | Reads: 17.5, 70. Writes: 12, 22 | The same | | 30; 45; 15; 10% | `request` ran for 0.35 s a second, and queued for 0.92 |
| Doubled writes, for 90 s | Reads: 25, 107. Writes: 11, 19 | The same | | 36; 43; 15; 6% | Merges and applying took twice the time, and reads' disk pages rose 2.6 times |
| All listeners are killed, and started after 10 s | Ready in 20 s, **and never normal again** | About 4 s: a JVM's start, and 13 s of log on two cores | 9; 15; 20 s | 65; 25; 9; 2% | More work: see below |
| The leader is killed | Slowest write 553 ms, and read 229 | 310 ms: the followers' patience, and two round trips | | The successor: 38; 21; 3; 37% | It waited out the silence, and then ran cold code |

Percentiles are those of the median second. Over the whole of the first two reading phases the read p99 was 94 ms, and with doubled writes 229.

**The fill.** For the first 15 s no byte moved, while two followers converted their stores. The copies ended after 36 to 50 s, and replaying the log took about 10 s more.

**A steady read** spent 11.2 ms at its listener, and 7.8 of them waiting for its check. Only 3.8 ms of that was the parent's answer. So most of the wait is for a core, and for the check ahead of it.
The node's own threads took 0.7 core: 16 µs a read on `request`, 0.21 core on `core`, and 0.11 for applying and merging. The leader used 1.7 of its eight cores.

**Doubled writes** did not put a listener out of service, since the mix deletes recent keys. Ledgerview's lag p99 rose from 125 to 848 ms.

**The first leader handed over** in the first second of full traffic, since it took 21 ms to reach a majority. That cost a write 496 ms.

## The restart

| Seconds after the listeners start | Reads answered a second | Failed | At the followers |
|---|---|---|---|
| The 10 s before | 389,000 | 108,408 | All. They were 88% busy, and 31 threads queued on each |
| 0 to 16 | 387,000 | 212,711 | 340,000 a second |
| 16 to 40 | 416,000 | 11,683 | From 167,000 down to 71,000 |
| 40 to 80 | 207,000 | 8,527,607 | None, until the last 8 s |
| 80 to 113 | 413,000 | 617 | Over 300,000, beside four listeners |

1. **A listener that was ready early took far more than its share, with a cold pool.** One answered 30,000 to 40,000 reads/s, and half of those missed its pool, against a tenth before. The twenty read 8,400 times a second from disk each, against 500.
2. Their cores were full. `merge` queued for 0.65 s a second, and ran for 0.01. The compilers queued as long, so the code stayed cold.
3. **Their heaps filled slowly,** and the first exited with `OutOfMemoryError` after 41 s. Each death gave the others more. Nothing restarted them in this run.
4. While the listeners died, clients sent the followers nothing, though those were idle. Once only four were left, the followers took the reads, and almost none failed.

We had expected the restart to cost a few hundred thousand reads, as it did at 250,000 a second with the store in memory. A store larger than memory makes the recovery itself an overload.

## What to do first

1. A listener must not run out of heap in an overload. [That is fixed](bugs/waiting-reads-keep-write-buffers.md), by a reproduction on one machine.
2. Give a restarted listener work only as fast as its pool and its code warm up, and let clients use idle followers beside late listeners.
3. Then the listener's headroom for writes. At 40,000 a second of the mix it was not the limit here.

`ledgerview verify` was stopped at 70% by our own time limit, so it gave no verdict.

## After the work on speed

The question is whether the same twenty listeners now recover from a restart at the brief's load, and what the changes did to the other phases. The collapse showed only with twenty pools and a real network, so the cluster is the same.

**They recover, but ten times as many reads fail while they are away.** The calm phases are as before. None of 177 million answers under full traffic was wrong, no write failed, no listener died, and Ledgerview's totals were exact after each of those three runs.

This is one run of `c9d288493`, on other machines of the same sizes, for 42 core-hours. The bare program's two round trips took 5 ms, with a p99 of 29, as before. `train` failed on two of the twenty two-core machines, for a reason that we did not record, so those listeners had no trained caches.

| Phase | It took | Before | The limit | Half; 90%; last | Computing; kernel; kept; idle | Why the last were last |
|---|---|---|---|---|---|---|
| The fill | 77 s | 59 s | 21 s | 55; 63; 77 s | 31; 28; 7; 33% | Not traced. Copies still wait for the followers' conversions |
| The first minute | Reads: p50 18 ms, p99 75 | 21, 86 | 5 and 29 ms | | 34; 42; 16; 8% | Threads queued for a core |
| Steady traffic | Reads: 17, 70. Writes: 11, 18 | 17.5, 70. 12, 22 | The same | | 32; 43; 16; 9% | `request` ran for 0.35 s a second, and queued for 0.97 |
| Doubled writes | Reads: 21, 86. Writes: 13, 21 | 25, 107. 11, 19 | The same | | 38; 41; 16; 5% | Merges queued for a core five times as long as they ran |
| All listeners restart | Ready in 19 s. No read failed after 14 s | Never normal | About 4 s | 9; 12; 19 s | 59; 29; 10; 2% | More work: the compilers took 0.37 core, and queued for 1.2 |
| The leader is killed | Slowest write 449 ms, and read 498 | 553, 229 | 310 ms | | The successor: 36; 24; 2; 37% | It waited out the silence, and then ran cold code |

Followers now take a part of the calm reads from these saturated listeners: 2% in steady traffic, and 9% with doubled writes. So the better read p99s are not all the listeners' own. No leader handed over. Ledgerview's lag p99 was 115 ms, and 467 with doubled writes.

| Seconds after the listeners start | Reads answered a second | Failed | Failed before | At the followers, a second |
|---|---|---|---|---|
| The 10 s before | 233,000 | **1,665,838** | 108,408 | 226,000, against 387,000 |
| 0 to 16 | 312,000 | **1,406,401** | 212,711 | 259,000, against 339,000 |
| 16 to 40 | 417,000 | 0 | 11,683 | 217,000 |
| 40 to 80 | 420,000 | 0 | 8,527,607 | 149,000 |
| 80 to 113 | 412,000 | 0 | 617 | 82,000 |

The write p99 of the median second stayed under 21 ms throughout, where it had reached 52. Ledgerview's lag reached 2.0 s.

**The followers are no slower, but [stats are now shed with lists](bugs/stats-are-shed-with-lists.md).** Before, followers put lists off until they timed out, and answered the stats. The nodes refused almost nothing: the clients shed the rest.

### What stands in the way

- **Calm reads:** the listeners' cores are full, and the tunnels and the hosts take about 60% of them. The node's own work is 0.7 core.
- **A restart:** the followers' capacity, and then [cold code](cold-code.md). A minute later the listeners were still compiling.
- **The fill:** [the conversion](a-copy-keeps-its-gains.md) comes before the first byte.
