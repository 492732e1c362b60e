# Reads from the disk

Listeners no longer work this way: see [their own store](listener-store.md).

Two billion keys do not fit in a listener's memory, so this is the path that they will use. All runs are on a 32-core
AMD EPYC virtual machine with one virtual disk: *idle* when nothing else ran on it, and *busy* when other clusters and
builds shared its cores and disk. Busy figures compare only roughly.

## A listener capped at a quarter of its data

The floor is a p99 of 25 ms at 20,000 reads/s. We took the strict reading: one two-core listener takes all the reads
and applies 20,000 writes/s, and a memory cgroup caps its process and page cache together at a quarter of its 3.1 GiB
of state. The log is not counted as data. `testing/bench/capped.sh` does that.

At `93f6315` the heap grew towards its fixed 2 GiB, and the kernel killed the listener under three minutes after its start. The heap
is now a quarter of the limit, and every cache and buffer follows from that (`ee67eed`). Of 776 MiB, the heap then takes
200, RocksDB's indexes and filters 130, its write buffers up to 96 and the JVM about 100. That leaves 200 to 270 MiB of
page cache, or a thirteenth of the files. The listener also survived a cap of 560 MiB, a sustained overload, and copying
a 3.8 GB checkpoint into an empty folder.

### Where the time goes

About 60% of reads miss the caches, and they make 12,000 disk reads a second. An uncached list reads seven blocks, from
five or six sorted runs, and two or three of those come from the disk.

| Share of the listener's CPU, busy | % |
|---|---|
| Stats on workers | 39, of which about 20 in `pread` |
| Lists on workers | 23, of which about 7 in `pread` |
| Compaction and flushes | 12 |
| Event loops and consensus | 13 |
| Applying and writing rows | 9 |

So the ordinary seconds are good, and the p99 is decided by the one second in thirty in which the rates double. It holds
6.5% of the reads, and two cores have to carry 40,000 reads, 24,000 disk reads and 40,000 writes in it.

A C loop of random reads of the same files, in the same cgroup and on the same cores, shows what a read of this disk costs:

| Busy | Reads/s | CPU per read, µs |
|---|---|---|
| `pread`, 4 threads | 19,000 | 41 |
| `pread`, 16 threads | 61,000 | 23 |
| and `SCHED_BATCH` | 39,000 | 28 |
| `O_DIRECT`, 16 threads | 37,000 | 20 |
| `O_DIRECT`, eight to one `io_submit`, 2 threads | 32,000 | 14 |

Most of it is the exit to the hypervisor and the switch of threads. Submitting reads together would save a third of it,
but RocksDB's Java build has no `io_uring`, and it does not tell which block a key is in.

### Tried

| Idle, 50 s each, at `ee67eed` | Read p50 | Stats' p99 | Small lists' p99 | p99 of each doubled second |
|---|---|---|---|---|
| 4 + 4 workers, batches of 24 stats or 4 lists, as before | 3.0 | 118 | 30 | 155, 167 |
| **16 + 8 workers, batches of 8 or 2** | 2.6 | 116 | 82 | 144, 79 |
| and direct I/O, with a 160 MiB block cache | 2.6 | 28 | 153 | 58, 169 |
| The second row on four cores | 2.1 | 9.9 | 10.6 | 17, 22 |

- **More workers** did not move the p99, since the CPU runs out either way. They stay because four threads cannot get
  24,000 reads a second out of even this disk, and a network disk is several times slower. They run at a lower
  priority than the event loops and the apply step, so reads that hit memory pass them. With 32 + 16 workers at the
  loops' own priority the median was 59 ms, against 4.5 at the lower one (busy).
- **Direct I/O** moved the backlog from stats to lists. With only lists filling the block cache it saved a tenth of the
  workers' CPU (busy). But the page cache gives memory back when the indexes grow, and a block cache does not: that
  process stood at 777 of its 800 MiB. It was a patch of three settings, and was never committed.
- **Admitting a row or page only on its second miss** took uncached reads from 63% to 58% (`9d230b5`). Kept. A larger
  cache would add little in a short run: 35% of reads are uniform or for absent keys, and most other misses are a
  key's first read.
- **Merging level 0 at two files instead of four** saved 6% of the lists' CPU, and doubled the bytes written.
- The apply thread used to ask RocksDB for its flushed index, which may wait for the disk. Another thread does now.

### Giving a backlog the CPU

At `9b7d936` two idle cores still missed the floor, with a p99 of 98, 274 and 243 ms, and 31 ms at 15,000 reads/s. At
saturation the workers had only three fifths of the CPU. Settings that can change in a running process were then taken in
turn for a second each, five times over, in one overloaded run on the busy machine. The doubled second needs about 30,000.

| | Blocks read per second, with a list's counted as 0.55 | Workers' cores |
|---|---|---|
| As before | 29,800 | 1.31 |
| Checks start 4 ms later while every worker is busy | 33,000 | 1.33 |
| and batches are three times as large then | 34,200 | 1.37 |
| Workers pinned to cores | 34,000 | 1.37 |
| Background threads at niceness 14 instead of 7 | 31,800 | 1.38 |
| Workers at niceness 2 instead of 5 | 36,400 | 1.41 |
| All but the last together | 34,600 | 1.45 |

The first row was always measured first, and had the most compiling, so the gains are overstated. We kept the later checks,
the larger batches and a niceness of 3, which leaves the apply step more than 2 does (`e33c2a6`).

That commit took any queued task for a backlog, though every task lies in the queue until a worker wakes. Checks were then
late in ordinary seconds too, and three busy runs had a median of 34, 6.2 and 5.7 ms and a p99 of 1,081, 354 and 114. A
backlog now means more tasks than threads (`de51db6`). The table above was measured with the looser test.

With all of this, two idle cores gave a p99 of 64, 111 and 17 ms (`2f0408e`), so the floor is still missed in two runs of three.
[The figures](release-0.1.0-figures.md#a-listener-with-little-memory).

### A second look, kernel included

| Share of the listener's CPU at 20,000 reads/s, busy | % |
|---|---|
| Stats on workers | 42 |
| of which submitting the read; being woken; page allocation and reclaim; indexes and filters; LZ4 | 9; 6; 5; 5; 1 |
| Lists on workers | 23 |
| of which the first seek through every run; sorting the newest rows | 11; 2.5 |
| Request loops; consensus; applying; RocksDB's write buffer | 15; 8; 4; 2 |

Compression is not worth tuning, and nothing else is large. In the doubled second the loops batch more and take no more CPU,
and compaction already gets next to none. Flushes and the compiler took up to 12% of a core each.

On the busy machine the same read cost anything from 35 to 100 µs, from one minute to the next. So each row below is two
capped listeners side by side in one cluster, for 20 s at 16,000 to 25,000 reads/s each.

| Workers' CPU per uncached read, µs | The change | The page cache, at the same time |
|---|---|---|
| Direct I/O and no block cache. Lists wait for the disk twice as often | 71 | 77 |
| Direct I/O and a 90 MiB LRU cache, filled by flushes | 73 | 89 |
| Direct I/O and about 40 MiB, with nine files in level 0 (`755bf27`) | 127 | 119 |
| Direct I/O with a 32 MiB cache, both listeners overloaded | 96 | 80 |

A clock cache lost to an LRU one, by 92 to 82. The best row was not safe: with about 80 MiB of block cache the kernel killed the
listener twice within minutes. About 100 MiB of its native heap is free but not given back, even with two or four `malloc` arenas,
and the page cache is the slack that absorbs this. With a safe cache the gain is gone as soon as compaction falls behind,
which is when it is needed. **We removed direct I/O** (`0c3a7e8`).

Three smaller changes were kept:

- **Workers run in Linux's batch class** (`491b859`), so that the end of a disk read does not interrupt the worker that is
  running. One listener's workers cost 1.07 times the other's with the other in that class, and 0.94 times with the roles
  swapped: about 6%. Such a worker would not interrupt a compaction either, so that runs in the idle class. Both classes
  [were later removed](#the-scheduling-classes-were-removed).
- **A listener's first level may grow to 512 MiB** instead of 256 (`7ade6ce`). At 50 million keys that leaves two levels instead of three. Lists took
  42% of a core against 46, and compaction 15 against 12. The gain depends on the size: there is a level fewer for three tenths
  of all sizes, on a logarithmic scale, and two billion keys is not among them.
- **A bucket's row is cached on its first miss.** Every stat of an absent key needs it, and that was 1% of the profile. We
  could not measure the gain apart.

Rejected on paper:

- **Reading table files ourselves**, in batches, would save about a fifth of the CPU. But RocksDB does not lend its indexes and filters,
  and a second copy is the memory that this listener lacks.
- **A prefix filter for lists.** The Java binding has only prefixes of a fixed length, and any length would suit one layout of keys.
- **Serving the newest read first in a backlog** would meet a p99 by making a few reads wait for the whole burst. A job waits for its slowest read.

### A flush in the doubled second

With all of that, three idle runs at `f33a749` had a p99 of 29, 69 and 279 ms. Their six doubled seconds had 23, 14, 16, 159, 403 and 74, and
the last three each held a flush. Something else also used several cores during the 403. The 29 came from an ordinary second in
which reads and the voter's writes both stalled, for a reason that we did not find.

So we doubled the rates every fourth second on the same idle machine, and changed the threads' classes between bursts:

| Scheduling classes | p99 of each doubled second, ms |
|---|---|
| None | 29, 40, 63, 510 |
| Workers in the batch class, and compaction in the idle one | 45, 45, 63, 75, 250, 326, 389 |
| and flushes, the thread that feeds RocksDB, the compiler and the collector's marking in the idle one | 15, 17, 32, 36, 36, 39, 53 |

A niceness of 7 had left a flush and its feeder whole time slices, for which woken workers queued. We kept the last row, less
the JVM's two threads, which were at rest then and must not starve during a warm-up. But an idle thread gets almost nothing
beside a busy process in the same scheduling group, and cannot leave its class without a privilege. So only a listener whose
tables are larger than its memory changes any class, and it should have cores or a container of its own (`54bfe18`).

On the busy machine, with a load of 40 to 80 on its 32 cores and the voter on one, that commit had a p99 of 1,229, 1,458 and 774 ms. A read
can cost twice as much there, and two cores barely carry the ordinary rate. No read failed, and the listener's memory peaked at 641 of 822 MiB.

### The limit that remains

CPU in the doubled second. A stat that goes to the disk costs 40 to 60 µs here and a list 200 to 300, and about half of a
stat's cost is the kernel and the hypervisor. The next steps would be to submit reads in batches, which needs a RocksDB
built with `io_uring` or table files that we read ourselves, and a filter that lets a list skip the runs that have
nothing in its directory. At two billion keys a quarter of the data would leave most of the cap to the page cache;
here the process itself takes two thirds of it.

## Indexes and filters under a memory limit

RocksDB holds 2.5 bytes a key in native memory, and no setting of ours bounded that. The usual cure is to partition indexes and
filters and keep the partitions in a block cache. With 16 KiB partitions in a 250 MiB cache and direct I/O, an uncached read
cost 88 µs, against 80 for whole indexes in the page-cache listener beside it, although direct I/O alone is a gain. Every node would pay that, since
a checkpoint carries its source's format. Caching or closing whole indexes was rejected on paper: each miss would read over a megabyte.

So a node measures its tables before it opens them, refuses to start if they do not fit, and warns as they grow (`7ade6ce`).
With 133 MiB of them, a listener refused a cap of 480 MiB. At 580 it warned of 95%, and then ran for 90 s at 12,000 reads/s
and 20,000 writes/s with a peak of 545 MiB. A running node is not stopped at 100%, since equal voters would all stop together.

On the way we found that verifying a checkpoint loaded a second copy of every index, which would be 5 GB at two billion
keys, and that an install held the old store's and the new one's together. Inspection now keeps ten tables open, and a node that
has no room for both reopens its folder instead.

## The row cache's lock

It was 11% of a listener's profile with 200,000 keys. Reads that only validate a stamp (`70d8e75`) took 871 ns against 902 in a
driver with two readers and a writer, and 222 against 250 with 5,000 keys; the rounds of each differed by hundreds. Probably the lock
is only where the processor waits for earlier loads. That is about 1% of a whole read, so the plain lock is back (`3a851c0`).
The driver ran on the busy machine, and we did not repeat it beside the peers.

## The scheduling classes were removed

The idle and batch classes (`54bfe18`) had won when switched from outside the process, but the code as committed had run only on a busy machine. We then ran it
on the idle one, two cores, 20,000 reads/s. The host was slower than before, and the folder older.

| | Read p50 (ms) | Read p99 |
|---|---|---|
| With the classes, three runs of 60 s | 110, 24, 25 | 1,843, 1,049, 1,843 |
| With them, 47 s | 4.3 | 852 |
| Niceness alone, 47 s | 4.3 | 334 |
| `af7a86a`, before all of these changes, 47 s | 3.2 | 436 |

The first doubled second left a backlog for six seconds with the classes and three without. We guess that once the cores are full, a starved
`store-write` holds up the apply step, which every read waits for. The runs are few, but the classes were never shown to help as committed, so they are gone.

## The cost of a read that finds its block in the page cache

The profile is flat. Of the workers' time, `pread` takes 14%, the search of the index 14%, stepping through rows 11%,
LZ4 9% and the filters 6%. Each is mostly misses of the processor's cache. A loop of uniform reads of 50 million keys,
with variants side by side on the busy machine:

| Range over rounds, µs | Get | Seek and 20 rows |
|---|---|---|
| As configured | 10.2-13.5 | 32-47 |
| Huge pages for indexes and filters, by two `malloc` settings | 9.6-12.9 | 31-46 |
| RocksDB's performance counters off | 12.5-14.7 | 34-48 |
| No checksums, only to see their cost | 10.1-13.4 | 32-45 |
| Mapped files | 8.4-12.5 | 28-38 |

Only mapping stands out from the noise, and it [loses when the files are not in memory](rocksdb-settings.md#reads). So
nothing here was changed, and the only gain is the reads that admission keeps away from RocksDB.

## Listing behind deletes in any order

[The first design](rocksdb-settings.md#listing-behind-a-million-deletes) probed RocksDB for the empty range behind a
delete. In random order no range is empty until the very end, and then all become so together. Any design that has to
*look* in order to know, by a probe or a compaction, is therefore left with all of its work just as the list arrives.
We rejected those on paper, and also a copy in memory of the affected range, at 95 MB per million keys.

Counting needs no look at the end. Where deletes are dense, a background scan cuts the keys into cells of 512 rows. The
log says whether each change adds or removes a row, so the apply step keeps each count exact, and a cell is a gap from
the index at which it reaches zero (`namespace/gaps`, `817eae2`). That takes half a megabyte per million keys. It sits above
the store, so it also skips deletes that have not reached RocksDB, and the simulator runs it with cells of one to three rows.

One delete in 2,048 starts a trial of one cell, and a stretch that loses a 64th of its rows is followed by a longer one.
At first, trials and extensions shared a short queue that dropped its oldest, and a test in random order found 1.6% of
the deletes uncovered. Trials now start only when no extension is waiting.

One of the first five real runs in random order still took 640 ms. An earlier job had left a cell over a range with few
keys, the next job's million keys all arrived in it, and its survivors kept it from ever becoming empty. A cell is now
forgotten once 512 keys have arrived in it (`88ce784`), and a test repeats that case.

The median list now takes 2 ms, which is mostly its check. The worst of each run is 7 to 14 ms, so the goal of 5 ms is
missed; but ordinary reads in the same runs had a p99 of 8 to 16 ms, and the bench does not time the first list apart.
