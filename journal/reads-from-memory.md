# Reads from memory

Listeners no longer work this way: see [their own store](listener-store.md).

## Problem

The mix doubles for one second in thirty, so the floor of 200,000 reads/s needs 400,000 on six cores,
and the goal three times that. At the baseline a listener spent 16 µs per read ([baseline](baseline.md)).

## Method

A throwaway driver called `Namespace` directly on one thread: 50 million keys from the benchmark's
generator, 2.5 million writes to give RocksDB its levels, then ten reads of the mix per write. It ran
for 1 to 5 million reads, so the caches were only half warm. The 32-core EPYC VM was heavily loaded
by other work, and a random memory access took 350 to 440 ns. Rows with the same letter ran at the
same time; the others compare only roughly.

| | Design | Stat, from the store | List of 20 | 20 subdirectories | Page of 1,000 | Mean per read, µs |
|---|---|---|---|---|---|---|
| a | Row and page caches, reused iterators | 23.5 | 75 | 229 | 569 | 16.4 |
| b | The same, with [RocksDB tuned](rocksdb-settings.md) | 17.6 | 67 | 181 | 443 | 12.4 |
| b | A resident copy | 2.8 | 8.4 | 22 | 158 | 3.7 |

## Caches were not enough

They answered 53% of stats and 44% of small lists, in 1.4 to 3 µs. A fifth of stats are uniform, and
the rest have a long tail, so no cache in a 2 GiB heap gets far beyond two thirds. The misses were
nearly all cache misses in RocksDB's indexes, write buffer and levels, spread over dozens of
functions. Even an absent key, which reads no block, took 7 µs.

The caches stay for namespaces that are too large for memory, and for those so small that the row
cache holds them whole. Both are a few large arrays, so the collector has nothing to trace.

- A row's entry has the index from which it holds. A fill is dropped if its shard has changed since
  the filler's view.
- A page is good until anything under its directory changes. The writer only stamps watched
  directories, and never looks for pages. A first design, one stamp per hash bucket with no tag, failed
  on paper: at 20,000 writes/s collisions would have spoiled every page within seconds.
- Claiming the rings at the first fill stalled one read for 556 ms, because fresh memory costs
  seconds per GiB on this VM. They now grow with the namespace, one shard per apply.

## A resident copy

A listener whose memory budget can hold every row keeps them in a B+-tree of 2 KiB pages outside the
heap, at about 95 bytes a key. Pages change in place under a generation stamp. A reader that meets a
newer page turns to its RocksDB snapshot, so there are no locks, no old versions and nothing to
reclaim. Stats and short lists are then answered on the event loop. Scans ran at 5.2 million
records/s.

Rejected on paper:

- Our own storage engine. It might reach the same speed without the memory, but the copy can be
  thrown away and an engine cannot.
- A cache of whole directories. It does nothing for flat buckets, subdirectories or long pages.
- Holding part of the key range when all of it does not fit. The page cache uses that memory better.

Tried:

| Change | Result |
|---|---|
| Chunks aligned to huge pages, with `glibc.malloc.hugetlb=1` | 4.7 to 3.9 µs per read. Kept |
| Branches of at most 55 children, in chunks of their own (4709fc6) | Stats 3.9 against 4.0 µs. Removed |
| Reused buffers for listings | Pages of 1,000 from 202 to 164 µs. Kept |
| Deciding on the first byte before a full key comparison | A loop of stats: hot 840 to 460 ns, cold 2.7 to 2.2 µs. No change in the mix. Kept |
| Filling the copy on the apply thread | On separate machines, read p99 stayed at 35 ms for over 100 s. It now has its own thread |

## Sixteen reads at once

In a running listener a stat took 4 µs, not the 2.8 of the driver, and two thirds of that was copying pages. A small C
program gave this machine's cost of fetching a page from 4 GB:

| ns a page | 3 cache lines | The whole page, 33 lines |
|---|---|---|
| One after another | 380 | 640 |
| Sixteen at once | 47 | 285 |

A check releases dozens of reads together, so the batches were already there. c846583 takes them down the tree a level at a
time, and searches each page where it lies. Slots at the head of a page carry each key's shared length and next byte as one
number, so most entries are passed with one comparison. A write edits its leaf in place, if it fits.

The first version gained almost nothing, for two reasons that the driver had hidden.

- **The tree had no huge pages.** `smaps` showed none of its 5 GB to be eligible. The C library asks for them only for
  blocks that it maps singly, and our 2 MiB chunks were not. The tree is now one block, touched as it grows.
- **It had six levels.** Parting keys fell inside directories, so each was about as long as a key, and a branch had
  some twenty children. Pages now end up to 30% early at the shortest parting key, which took away a level.

| A request loop's CPU at 100,000 reads/s, in % of a core, switched within one run | |
|---|---|
| Nothing fetched ahead | 70-72 |
| Only the slots of leaves and of their parents | 62-72 |
| **Every page on the way, whole** | 58-59 |

Fetching a leaf's slots, and then only the bodies that the search might compare, promised a third of the lines (1facebd,
removed in 789a50f). It took 76-79% against 68-69%, at 133,000 reads/s. The second pass cost more than the lines that it saved.

## What remains

Two billion keys would need 190 GB, so
there a listener reads through the caches and RocksDB, at a third of the rate or less. After a start
the copy takes 30 to 50 s of CPU per 50 million keys to fill, and [reads are slower meanwhile](restart-under-load.md).
