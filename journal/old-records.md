# Reading old records without a thread for each

**Problem.** With `iceberg` and little memory, reading old records took the leader 39 to 46 µs a write, and stopped four cores near 47,000 writes/s.
The aim was 60,000, and the goal 200,000.

**Result.** The readers take 12 to 14 µs. Three eight-core voters took 160,000 writes/s with no failure, in one short run, where they had done 101,000 and 111,000.
The limit is about 6 µs, so this is twice the limit. No file changed its format.

## Where the time went

`perf` sampled one voter of 25 million keys on three cores of a shared machine, at 30,000 writes/s. A write read half a block.

| Of the readers' 39 µs | |
|---|---|
| Going to sleep and waking, for the disk or for a task: 0.6 times a write | 22% |
| Starting each read by itself, with an exit from the virtual machine | 13% |
| The page cache: adding a page, pushing one out, and copying | 15% |
| The index | 8% |
| Filters; LZ4 | 3%; 2% |
| The rest of RocksDB and the C library | About 20% |
| Java | 9% |

We had suspected read-ahead, missing parts of the index, JNI and checksums. None mattered: a write made 0.55 calls to read, and took 0.58 pages from the disk.

A throwaway C program then read 2,700 bytes at random from the same files, in a full cgroup.

| | Processor µs a read |
|---|---|
| Through the page cache, on 8 threads; on 64. This is what RocksDB does | 29; 24 |
| Direct, on 8 threads | 17 |
| Through the page cache, 32 at a time, each announced with `fadvise` | 14 |
| **Direct, 32 to one call of Linux AIO** | **5 to 6** |

So the limit is 3 µs a write for the disk. We allow 3 more, by estimate, for a dozen filters, an index, a checksum and LZ4.

## Options

Only the last was built.

| | |
|---|---|
| RocksDB's direct reads | By the table, a third of the kernel's share at best, and data in memory would come from the disk |
| `MultiGet` | The Java library is built without `io_uring`, so it reads in turn. The binding cannot be given a file system either |
| Work out each block's place, announce it, and then ask RocksDB | No risk of a wrong answer, but 14 µs a read, and two searches of the index |
| Followers look up records | Moves the cost, and needs a protocol and a proof |
| **Search RocksDB's tables ourselves** | Chosen. It is the only way to the last row above |

## The design

RocksDB still writes, compacts and lists. `rocks/lookup` keeps a checked copy of each table's filter and index, and finds a key's one block. It calls the hash, checksum and LZ4 functions that RocksDB's library exports.
The layouts were checked against the source of RocksDB 11.8.1, and `TableLookupsTest` fails if a later one changes them.

- **Whatever is in doubt goes to RocksDB:** a key that may be in its write buffers or under a deleted range, a table of another format or without a copy, a failed read, and a bad checksum. So RocksDB still reports all damage.
- **The invariant.** Every write that a view includes is in the published tables, or its key is noted as unflushed or discarded. The tables may lag behind compactions, since the view's snapshot keeps its rows.
- **A task reads up to 128 rows.** `mincore` tells which blocks are in the page cache, and the others go to the disk together. A row that has been read waits at most 1 ms for the rest, so a stalled read holds up only its own write.
- **Reads pass the page cache by only if the store is larger than it.** A block that is wanted twice in a short time still goes through it, or deleting a folder in order would read each block forty times.
- **The copies give way.** With RocksDB's own, they stay under 75% of the room, leave the process [128 MiB below its limit](bugs/copies-of-indexes-kill-a-voter.md), and take at most an eighth of the file descriptors.

## Each change alone

These are the readers' µs a write, from one run each on a shared machine with a load of 23 to 60.

| At 30,000 writes/s | |
|---|---|
| Before | 39 |
| Our own search, with every read through the page cache on a thread of its own | 40 |
| And direct reads in batches | 17, and 12 at 60,000 writes/s |

The second row was an accident: we had allowed the page cache any store up to twice its size. It shows that **our search gains nothing by itself.** We had expected it to halve the time outside the kernel, but both wait for memory.

| An aged store with up to ten tables in level 0, overloaded on three cores | Readers | `decide` | Writes/s |
|---|---|---|---|
| As above | 18.1 | 7.5 | 57,000 |
| A key's filters, three steps of an index and returning writes are prefetched; 32 small queues for 8 large | 15.7 | 6.1 | 63,000 |
| Bloom filters of the unflushed keys, for one table of sequence numbers | 11.7 | 6.0 | 79,000 |

The last row flatters its change. The run before it was profiled, the machine was busier, and that voter had begun to count its rows, which sends batches through RocksDB's write buffers. There the old table filled up, and RocksDB's lookups took 12% of the readers' time.
In the profiles, the filters' share fell from 15% to 9%, and the index's did not move.

## On 32 cores

`testing/bench/old_records.py` ran three voters with 25 million keys, a new store, no reads and no listener, for 6 or 7 s after 12 s of warm-up. The builds differed only in this work, and took turns three times.
Our time limits were too tight, and cut off six of the twelve steps. Five of those fell in runs whose processors waited for the host for over 100 s in all. A step that was cut off left its idle voters running beside the next.
No answer was wrong in the six that ended.

| | Before | After |
|---|---|---|
| Four cores, 60,000 writes/s: the readers' µs; the leader's | 31.2; 55.3 | 12.4; 40.3, and 13.8; 44.4 |
| Its write p99, ms | 80 | 21 and 51 |
| Eight cores, 160,000 offered: done | 101,438 and 110,984 | 159,798, at a p99 of 276 ms |
| Failed | 349,984 and 294,482 | 0 |
| The readers' µs; the leader's | 34.1; 53.3, and 32.2; 50.1 | 13.6; 29.8 |

## What it costs

- **Memory.** Filters and indexes are held twice, which is 2.4 more bytes a key, taken from the page cache. Two billion keys need 16 GiB for all copies, by calculation. RocksDB cannot write filters without also loading them.
- **The disk** reads 0.8 pages a write, where it read 0.6, since the page cache now holds less that is useful.
- **A second reader of RocksDB's format,** of about 1,700 lines.

| One voter on a shared machine | Before | After |
|---|---|---|
| 3 million keys in the page cache, 50,000 writes/s: the readers' µs; all threads' | 8.5; 38.6 | 7.7; 39.2 |
| Loading 3 million keys in order: thousands a second; the readers' µs | 158 and 156; 2.5 and 2.6 | 180 and 190; 1.3 and 1.2 |
| The same in no order | 170; 2.4 | 177; 1.3 |
| 5,000 reads/s at the aged voter, at a load over 100: µs a read on the threads for stats; for lists | 49; 43 | 34; 42 |

## What stands in the way of 200,000

- **`decide`.** At 160,000 writes/s it took 5.7 µs a write, or 91% of its one core, so it ends near 175,000. Its profile is flat, and mostly waits for memory that another core wrote: the row cache 12%, the write itself 11%, and the bucket's account 5%.
- **The disk.** That rate needs 100,000 reads a second, and the C program got 73,000 to 95,000 from this machine's.
- **Compaction** took 5 to 8 µs a write on the aged store, and has two threads. We did not run a deep store.
- Of the readers' time, 43% is the kernel's, and 7% is `mincore`.
- A write with an idempotency key still has a task of its own, and a voter's stats and lists still hold a thread for each read of the disk.
