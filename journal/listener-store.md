# One store for listeners

## Problem

At 0.1.0 a listener's size picked its design: caches below a million keys, [a copy of every row in memory](reads-from-memory.md)
up to 170 million, and [RocksDB](reads-from-disk.md) beyond. Two billion keys got the third, which missed 10 ms at 15,000 reads/s
on two cores. A stat or list had seven routes. A prototype of sorted runs, searched in place and read in batches, had answered 4.6 to 8
times as many reads a core as our RocksDB, so we built that.

## Roofline

Two cores carry the mix, whose rates double for one second in thirty. Consensus, applying and merging take about half a core.

| | Limit | Where we ended |
|---|---|---|
| Store's CPU per read, all cached | About 1 µs, the tree's | 2.5-2.8 µs, with the reply's encoding |
| Disk reads per read, 800 MiB | 0.4-0.5: a fifth of stats are uniform, and 300 MiB hold an eighth of the pages | 0.53 of reads wait |
| CPU per disk read | 7 µs for `io_submit` in batches of 32, by fio | About 7.5 µs in the kernel |
| Reads/s, 800 MiB | 1.5 cores / (6 + 1 + 0.5 × 7 µs) / 2 = 70,000 | About 50,000 at `8668255`; [30,000 within 10 ms at `60f5d74`](#in-800-mib-again-and-with-flat-keys) |
| Bytes written per change, 50 million keys | 3 levels × 5 rewrites × 80 B = 1,200 if no change cancels | 140-420 in the first 100 s of the mix, before the base's turn |
| The same at two billion | 3 × 10 × 80 B = 2,400, or 4 TB a day | Not measured |
| Disk per key | About 45 bytes of the benchmark's rows are random | 55; RocksDB takes 65 |

So the goal of 100,000 reads/s in 800 MiB is beyond this design on these cores. It needs a cheaper request path or cheaper disk reads.

## Choices

**Three levels, each cut into key ranges of its own.** The prototype gave each range a base and its own deltas. At two billion keys a
flush would then write and sync thousands of files. Here the top level is a few runs, and any run sinks into the level below by
itself. `MergePolicy` derives the sizes. Rejected on paper: tiers of overlapping runs, since a list pays a page for each.

**Indexes are pages in the pool.** Fences in the heap would be about 1 GB at two billion keys, and a long pin would double that. Only
each run's root and four bytes a page stay in the heap, about 0.08 bytes a key. Opening reads one page a run.

**Readers pin nothing.** They copy the few parts of a page that they need, and check the frame's stamp after each. The parser then
works on a Java array, so no file can crash the JVM. A read that has waited eight times keeps its own pages, so that a tiny pool cannot starve it.

**A missing page is a return value.** The old route threw an exception, and here half of all reads miss.

**Counting instead of stepping over deletes.** The log says whether a key existed, so every entry has a weight of 1, 0 or -1, and indexes
hold running sums. After 256 dead keys a cursor searches for where the sum next rises. That needs no background census, and works for pins,
after a restart, and in any order of deletes. A put and its delete cancel when they meet. Behind a million deletes in random order the worst list
took 10.3 ms, in a run whose ordinary reads had a p99 of 8.4. The census (`namespace/gaps`, last in `4581a89`) is gone.

**A pin ends no write buffer.** That would cost a rewrite of the top level for each pin. A pin that outlives its buffers gets a private run instead.

**Packing.** Keys share prefixes and a page's most common ending, and any six or more hexadecimal digits are halved. Values keep only the
bytes that differ from the page's first, among their first and last sixteen. Values over 1 KiB go to tightly packed overflow pages.

## The first whole listener was too slow

An idle 32-core EPYC virtual machine, 50 million keys, the mix, 20,000 writes/s, and one run of 30 s each. The figures are the stats' p99 in ms.

| | 0.1.0 | `1b669bf` | `8668255` |
|---|---|---|---|
| 800 MiB: 15,000 reads/s | 20.6 | | |
| 800 MiB: 40,000 | | 164 | 12.1 |
| 800 MiB: 50,000; 60,000; 70,000 | | 668 at 70,000 | 11.7; 350 |
| Enough memory, one listener: 100,000 | 7.1 | 13.2 | |
| Enough memory, three: 240,000; 300,000 | | 385 at 300,000 | 9.7; 41, while profiled |

Four later runs at `a3a818a` gave 10.4 and 23 at 40,000 in 800 MiB, 10.6 at 270,000 and 9.1 at 300,000. So both floors lie within the noise
of these runs. In 800 MiB the p99 is near 12 at both 40,000 and 50,000, so something other than CPU sets it; we did not find what.

At `1b669bf` the store took a third of the listener's CPU, or 4.6 µs a read. We then timed it alone, in batches of 32. Rows compare only within one line,
whose two sides ran at the same time. The machine was heavily loaded except in the last.

| Change | µs before → after | |
|---|---|---|
| Stats go through each step together, with prefetches | Uniform stat 5.4 → 3.0-3.9. Without the prefetches 4.3-5.0; fetching whole pages 3.6-4.4 | Kept |
| A hash index in every run instead of Bloom filters above the base, searches by eight-byte words, and no references stored in old arrays | Uniform 3.2 → 2.3; Zipf 2.3 → 1.6; absent 4.2 → 2.2; the mix 5.3 → 4.5. Not timed apart | Kept, for 5 bytes a key |
| A list's levels seek in step with prefetches, and the write buffer's search asks for seven keys at once | Probe 14.3 → 14.2; write 4.4 → 4.9 | Never committed |
| The write buffer keeps eight bytes of each key beside it, and two levels serve for longer | Probe 8.6-9.3 → 6.2-6.5; write 2.0 → 1.3; the mix 3.5-3.8 → 2.5-2.8 | Kept |

The third row was a wrong guess. We expected misses to overlap freely, but extra loads cost as much as they saved. Touching fewer
lines helped where overlapping them did not. The base's hash index is used only where the pool has had room for it, so a small listener never reads it.

One fault showed only in a whole listener. When the disk was busy, small lists queued for reply memory that is reserved for the largest page, and their p99 was
1,368 ms beside 65 for stats. They now only take turns.

## Beside SOFAJRaft

The copy in memory had won the comparison, so we feared that pages would lose it. We ran `9d0cf43` alternately with batched SOFAJRaft (from the tree of 0.1.0), with
`STEP_SECONDS=4` on an idle 32-core EPYC virtual machine. No answer was wrong or stale, and we held no election under load.

| | quarry-meta | SOFAJRaft | Ratio of medians | [0.1.0](release-0.1.0-figures.md), on another day |
|---|---|---|---|---|
| Reads/s within 10 ms (the peer: 12) | 1,623k, 1,783k, 1,648k | 578k, 598k, 504k | 2.85 | 1,641k; 2.8 |
| Peak reads/s | 2,166k, 2,643k, 2,443k | 1,542k, 1,330k, 1,681k | 1.58 | 2,503k; 1.5 |
| Reads per replica CPU-second | 420k, 525k, 487k | 281k, 253k, 314k | 1.74 | 510k; 1.7 |
| Peak writes/s | 391k, 432k, 417k | 167k, 251k, 246k | 1.69 | 476k; 2.1 |
| Gap in writes, ms | 84, 104, 88 | 1,316, 1,204, 1,294 | 0.068 | 93; 0.06 |
| Gap in reads, ms | 74, 75, 62 | 1,320, 1,214, 1,292 | 0.057 | 69; 0.04 |

The fear was misplaced: reads held, and it was the floor for writes, twice the peer's, that we lost. Our best run is below the worst of 0.1.0 (463k), while the
peer's range is as it was (162k to 247k). We have not found the cause, nor run the two builds alternately. At the peak the voters used 6.5 to 6.7 of their
eight cores, half of that on the leader, and the listeners 2.9 to 3.3 of their six. Writes do not wait for listeners, so the voters are the first place to look.

## In 800 MiB again, and with flat keys

At `60f5d74`, on the same kind of machine, we loaded 50 million keys for each workload, once. Then `capped.sh` restarted the two clusters in turn, three times each.
After a restart came 30 s of warm-up, 30 s at the floor's rate, and 30 s at the other rate. No request failed, no answer was wrong, and Ledgerview's totals were exact.

| In ms | Stats' p50 | Stats' p99 | Small lists' p99 | Pages' p99 | Slowest read | Write p99 |
|---|---|---|---|---|---|---|
| The mix, 40,000 reads/s | 2.3, 2.7, 2.5 | 247, 326, 56 | 303, 375, 70 | 778, 950, 305 | 1,028, 1,212, 545 | 9.3, 16, 13 |
| Then 30,000 | 2.1, 2.2, 2.3 | 8.1, 9.3, 9.2 | 8.2, 9.8, 9.5 | 11, 16, 13 | 32, 45, 38 | 7.9, 8.5, 9.2 |
| `flat`, 25,000 | 2.3, 2.0, 2.0 | 25, 7.2, 7.8 | 27, 7.4, 8.1 | 54, 12, 12 | 123, 18, 18 | 8.0, 7.6, 7.0 |
| Then 40,000 | 2.4, 2.4, 2.4 | 13, 11, 22 | 14, 11, 24 | 23, 17, 33 | 111, 46, 126 | 8.3, 7.3, 7.9 |

The mix's floor is now missed by far more than the noise: `8668255` and `a3a818a` had 10 to 23 ms at 40,000. We did not run those builds alternately with this one, so
we cannot say whether the code or the machine changed. The median is unharmed, which suggests a backlog in the second in which the rates double; we kept no timeline to show it.
The floor's rate also always ran first, when the JVM was coldest. The listener's resident memory peaked at 679 to 689 MiB.
[The causes were found later](small-listeners.md).

## What remains

- Lists are over half of the store's time: 6 µs to seek every layer, and 0.2 µs an entry.
- ARM64 has its system call numbers, but has not been run.
