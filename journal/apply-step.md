# What a write costs every replica

## Problem

Applying writes stood in the way of three targets:

- A listener spent about 10 µs a write, and every default read waits for its apply step. Recent rows and the log's tail
  outlived young collections, so 3.6 MB were copied in each pause.
- While a million keys were deleted, reads had a p99 of 57 to 253 ms and other writes 453 ms.
- Peak writes were level with the peer's, because five voters filled their eight cores.

## Method

A throwaway driver fed encoded entries to `Namespace.apply` as fast as it took them, on three cores of a busy 32-core
EPYC VM. The old code (`93f6315`) and the new ran at the same time. "The mix" is the benchmark's writes over 20 million
keys. Cluster figures are from an idle machine of the same kind unless marked. Every figure is one run.

## Recent rows

Rows went through two skip lists, ours and RocksDB's, and then through a flush. Only a cursor needs them in order, and
neither a voter nor a listener with its rows in memory opens many.

Now a write is an append to a reused array and a probe of a hash table. A full batch (up to 128 MiB on a voter, 64 on
a listener) is sorted once and ingested as a finished table. The Raft log already is the write-ahead log. A cursor sorts
what has arrived since the last one, and a buffer that many cursors read is sent on at 1 MiB, through RocksDB's write
buffer as before.

| µs a write, apply + background | Before | Flat buffers, `3d70103` | Later |
|---|---|---|---|
| Resident listener, the mix, 40 writes a step | 7.0 + 10.7 | 5.1 + 9.3 (batches of 1 MiB) | 3.1 + 5.4 |
| Voter, the mix, 500 a step | 1.7 + 7.7 | | 0.5 + 2.5 |
| Voter, 200,000 keys overwritten in turn | 1.3 + 3.8 | 0.7 + 0.8 | 0.4 + 0.6 |
| Resident listener, keys put and deleted in order | 1.0 + 3.0 | | 0.9 + 2.1 |

The last column is `09387a9` or `947d77e`. The middle one is from shorter runs, beside 6.2 + 11.4 and 1.6 + 4.9. The
listener's median step fell from 276 to 126 µs, about half of that through the [new tree](reads-from-memory.md). Its
p99.9 rose from 1.7 to 5 ms in this driver, whose background threads keep their priority; we did not trace that.

What the last column adds:

- With the skip lists gone, half of a voter's apply step was two cache misses: the hash table and the row cache. Slots
  are now fetched 32 at a time, and a cache that was never filled is not probed.
- A resident listener keeps only buckets in its row cache, and watches no directories.
- Listeners gather large batches too. Sending a batch on at its first cursor undid much of that, because a resident
  listener opens one now and then. It now takes sixteen.

What large batches cost, and what we did about it:

- **A pin would hold its buffer for hours.** So it sends the batch on, and reads RocksDB alone. Our first
  version let pins queue such batches without limit, which a model-labelled review found.
- **Waiting for a batch stopped the apply step for 0.7 s** at full speed, which a leader could take for a stalled disk.
  The writer now slows down as the next batch fills, and the longest step was 12 ms (`a9f0b26`).
- **RocksDB drops a table that it writes for ingestion from the page cache.** We read it back once.
- **A crash replays more:** up to two batches, some 1.5 million writes on a voter, which
  [takes 4.5 s](restart-under-load.md#a-voters-restart).
- **The first cursors on a large batch scan it,** for an estimated 10 to 20 ms each.

RocksDB's vector write buffer was rejected on paper: every read of it sorts a copy.

## The log's tail

It was 64 MiB of entries as objects. All but the newest 256 KiB are now serialized into one ring. On a listener at
20,000 writes/s and 40,000 reads/s (busy machine, the last ten collections, `93f6315` against `3207070`):

| | Before | After |
|---|---|---|
| Survivors of a young collection | 3.4 to 4.3 MB | 0.3 to 0.4 MB; 2 to 4 MB in four of ten |
| Median pause | 4.8 ms | 1.9 ms |

We take the larger ones for new batches' hash tables. Sessions were left as objects, since they are within the 0.3 MB.
The step still allocates 600 to 750 bytes a write (it was 870 to 1,170), which die young.

## Bulk writes

We had put the long waits down to slow listeners. A cheaper apply step alone left writes at a p99 of 344 ms and reads
at 92 (`3d70103`, a smaller cluster on the busy machine). The bulk writer keeps 32,000 keys in flight, and the leader
decided in arrival order, so every write queued behind all of them.

Batches of 32 keys or more now wait in a lane of their own and go in at an even pace. Ordinary writes pass those whose
old records are still being read. The pace depends on no listener, so a dead or slow one cannot hold up writes.

| `mass-delete` at 50,000 reads/s, p99 in ms | Keys/s | Reads | Other writes | Worst list behind the deletes |
|---|---|---|---|---|
| Before, with 10,000 writes/s | about 125,000 | 161 | 453 | 24 |
| `95e7680`, with 10,000 writes/s | 100,000 | 8.6 | 14 | 8.5 |
| The mix alone, just before that run | | 7.1 | 10 | |
| No other writes, `9d230b5` | 400,000 | 38 | | 7.7 |
| No other writes, the pace of `3207070` | 250,000 | 10.9 | | 5.8 |

An import of 8 million keys ran at 243,000 a second under that limit. Without it (400,000), the benchmark loaded 10
million at 318,000. One voter and one listener loaded 50 million in 206 and 212 s (`01e7a31`, busy machine). Both
settled at 65 bytes a key, after as many as 81 in mid-compaction.

The leader cannot tell whether anyone is reading: Ledgerview and idle listeners send checks too. That is why there is a
limit even with no other writes. Reporting lag up the tree would fit the pace to the hardware. It was not built,
because it lets the slowest listener set the pace.

## Peak writes

| | Writes/s | Voters' cores | Busiest thread |
|---|---|---|---|
| Before | 211,000 to 267,000 | 7.5 | |
| `95e7680` | 389,000 to 459,000 | 6.1 to 7.0 | The client's, 82% |
| No zeros ahead of a busy log, `9d230b5` | 450,000 to 464,000 | 6.3 to 6.8 | The same |
| and 32,768 in flight on a connection, not 8,192 | 392,000 to 402,000 | 5.9 to 6.8 | 71% |
| or a gathering pause of 0.5 ms and four collector threads | 368,000 to 417,000 | 6.1 to 6.4 | 90% |
| Two writing clients, `7831761` | 504,000 and 529,000 | 7.0 | |
| SOFAJRaft between those two runs, on two connections | 188,000 | 4.4 | |
| SOFAJRaft just after, on one | 253,000 | 4.7 | |

The two settings that lost were flags in a trial build. SOFAJRaft has its one connection back (`b60acbb`).

Once followers were cheap, the deciding thread was the limit, at 2.4 µs a write. It now takes 1.1: the request threads
prepare keys and records, another thread compresses entries, cache lookups are made in groups, and pending rows retire
without touching their hash table. Filling log segments with zeros was about half of what the voters' logs wrote, in
550 MB/s from all nodes. Leaving it out made no difference that we could tell from noise.

## What remains

- **The peak.** The voters use 7 of their 8 cores: 6.6 µs a write on the leader and 1.8 on each follower. The leader's
  largest parts are parsing and preparing requests (1.2), deciding (1.1), applying (0.9) and compressing (0.6).
- **A listener's apply step** is twice as fast, not several times. Over half of it is the tree, and most of that is
  waiting for cold pages.
- **Compaction** is two thirds of a listener's background cost, 3.5 µs a write. Keys written at random are rewritten
  level by level. Tiered compaction would do less, but would not keep to 70 bytes a key. Not tried.

## Evidence

A process writing through both paths into RocksDB was killed 60 times, 44 of them while a table was being written. Each
time the store held exactly a prefix of the writes. Eight guards were removed, several in each of two runs:

| Removed | Caught by |
|---|---|
| Flush earlier writes before ingesting a table | `LargeBatchTest` |
| Unlink a leftover table file, which may be a live table's second name | `LargeBatchTest` |
| Hide versions that are newer than a view | `RowBufferTest` |
| Reuse a buffer's memory only after its last view | `RowBufferTest` |
| Drop truncated entries from the ring | `LogTailTest` |
| Keep effects while an older bulk read is undecided | `BulkWritesTest` |
| Let no batch pass an ordinary write | `BulkWritesTest` |
| Refuse old fills when the row cache takes objects again | `RowCacheTest` |

Half of the simulator's batches are large enough to be passed. It has no RocksDB, and does not include the pace.
