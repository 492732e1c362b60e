# A voter's memory, and keeping its store ahead of its writes

## Problem

- Every table's index and filter was in native memory. Keys of 1,023 bytes needed 42 bytes each or more, and the manual said 2.5.
- After 31 GB of compaction a voter held 1.4 times the memory that its indexes explained, while its gauge read 0.55.
- Batches of keys in no order filled level 0 until RocksDB stopped the apply step, once for 20 s.

## Where indexes and filters live

A throwaway driver read 4 million keys of 100 bytes from the page cache, on one thread, with all variants running at once. The
loads are `voter.sh load` beside 0.1.0 on a store of its own, at the same time, with 5,000 writes/s. The machine's load was 30 to 100.
The two stores had different histories, so only large differences count.

| | µs for a key that is there; that is not | Processor time of an unordered load, against 0.1.0 | Bounded |
|---|---|---|---|
| 0.1.0: both whole, no cache | 6.7; 1.5 | 1 | No |
| Both in parts, in one cache (`125430e`) | 19.7; 4.0 | Its readers took 7 cores against 1.9, at half the pace | Yes |
| The same with their top levels pinned (not committed) | | | No: 1.3 MB of a test's 5 MB stayed pinned |
| Indexes in parts, whole filters, both in the cache (`86cf9be`) | 12.8; 1.5 | 2.1 | Until the filters fill it. Then each miss reads a megabyte |
| **Indexes in parts in a cache, whole filters beside it** (`be5d724`) | Not run | 1.05 | The indexes, but for their top levels |

We wanted the second, and landed it. The driver had hidden its real cost, because its keys lay in one table each. After
unordered writes a key may be in any of a dozen, and each filter then takes two locked cache look-ups and a search: 55% of the
voter's samples. Whole filters in the cache still took one lock each, and the same dozen locks for every thread.

So filters are outside the cache. They grow with the number of keys, which an operator can plan for, and not with their length.
`index_memory_ratio` shows that growth, and `memory_ratio` the whole process. The refusal to start with too little memory went with
the first variant, and has not come back.

The cache has a price: RocksDB cannot cache an index part without the rows' block, so a cold read inserts 4 KiB that nobody wants.
Indexes have priority over those. The lock-free clock cache was rejected on paper, since its priority is too weak for that.

0.1.0 reads tables with indexes in parts, at 14.0 and 1.6 µs in the driver. `UpgradeTest` takes a voter back.

## The creep

Trimming the native heap by hand had freed 479 MiB, so the JVM now does that every 20 s. The C library may also make an arena for
each of 128 readers, and is now held to eight. Neither was measured by itself, nor over 30 GB of compaction.

## One measure of debt

`CompactionPace` reads level 0's files and the bytes left to compact, ten times a second.

| Files in level 0 | |
|---|---|
| Up to 8 | Compaction writes 32 MiB/s, or what clears its debt in a minute |
| Each one more | Doubles that |
| 14 to 28 | Large batches slow down, to 10,000 keys/s. They also do while a full buffer waits for RocksDB |
| 48, where it was 20 | RocksDB holds up the apply step |

The leader sees only its own store. Followers have the same writes, and twenty files of margin. RocksDB's self-tuning limiter was
rejected on paper: it moves by 5% at a time, far slower than a load begins. These stores were too small to reach 14 files for long,
so the slowing of batches is shown by unit tests alone.

## A replica that applies slowly

Its log could not be trimmed, and held 146 MiB against a retention of 8. Dropping the entries and taking a checkpoint at once
would be simplest, but a voter has acknowledged them. So once a retention's worth is unapplied, a follower stops reporting entries as durable, a listener
stops opening its window, and the feed stops. The limit is on growth from the least backlog since a checkpoint, or the long spool
after a copy would itself stop the feed.
