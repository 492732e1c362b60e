# RocksDB's settings, and keeping it off the read's path

Measured as in [reads-from-memory.md](reads-from-memory.md), on a loaded machine. Variants in one table
ran at the same time.

## Reads

| Settings | Bytes per key | Stat from the store, µs | Mean per read, µs |
|---|---|---|---|
| LZ4, 4 KiB blocks, 128 MiB LRU block cache | 64.9 | 23.5 | 16.4 |
| 32 MiB clock cache | 64.9 | 20.8 | 15.0 |
| and an index restart interval of 16 | 64.6 | 19.4 | 14.0 |
| and mapped files | 64.6 | 16.4 | 12.2 |
| and 2 KiB blocks with a hash index | 70.6 | 14.9 | 11.5 |

The second row was meant to have no block cache: set through an option string, `no_block_cache`
leaves a default one in place, as a profile showed. Really removing it gave another 16%. No
compression gave 18% in another run, for 99 bytes per key. The target is 70, so blocks stay LZ4 and 4 KiB.

Mapped files were the default for a while (12e7ba4 to bc855cc). With no block cache they gain only
8%, and they lose once the files are not in memory, which is the case that RocksDB is there for:

| Nothing in the page cache | Stat | List of 20 | Scan |
|---|---|---|---|
| Mapped | 265 µs, 11 KB read | 487 µs | 0.5 million records/s |
| `pread` | 108 µs, 6 KB read | 252 µs | 1.1 million records/s |

## Size

One store, loaded in bulk and then reopened:

| Keys | Disk | Indexes and filters in memory |
|---|---|---|
| 5 million | 311 MiB | 14 MiB |
| 50 million | 3,095 MiB | 129 MiB |
| 200 million | 12,384 MiB | 478 MiB |

That is 65 and 2.5 bytes a key, so two billion would take about 130 GB of disk and 5 GB of memory.

## Writes

Every default read waits for the apply step, and inserts into RocksDB's skip list were most of it.

| Write buffer, µs per write | 64 MiB | 32 MiB | 16 MiB | 16 MiB, merged at 8 files |
|---|---|---|---|---|
| The mix: apply + background | 7.4 + 2.0 | 6.1 + 3.0 | 4.9 + 5.3 | 5.3 + 2.9 |
| 200,000 keys overwritten in turn | 5.6 + 1.4 | | 3.1 + 1.8 | |

Voters use the last column. Listeners use 32 MiB, because each extra file slows every seek. There is
a third buffer because, with two, a burst of large batches stopped writes for 150 ms behind a slow flush.

`WriteBehind` then took RocksDB out of the step: rows gather in a small skip list on the heap, which
views overlay, and another thread writes them in sorted batches of 1 MiB.

| µs per write, apply + background | Direct | Behind |
|---|---|---|
| A resident listener under the mix | 12.8 + 0 (no flush fell in the run) | 6.6 + 3.9 |
| A voter at full speed, 500 writes per step | 3.4 + 1.3 | 1.3 + 3.9 |

So it halves what reads wait for, and costs a voter about a tenth more CPU at peak. Insert hints won
most of that back. Batches of 4 MiB did no better. What remains for peak writes is about 5 µs per
write on each voter: the skip list, the flush and the compaction. [apply-step.md](apply-step.md) tells how
both skip lists were later removed.

## Stalls

One thread read uniformly while another wrote 20,000 times a second, for 70 to 90 s. Each pause over
5 ms was put down to the collector, the run queue, the CPU or blocking, from the kernel's counters.

| Settings | Longest blocked read |
|---|---|
| 1 GiB block cache, 64 MiB buffers, no `avoid_unnecessary_blocking_io`, no `bytes_per_sync` | 91 ms |
| Ours, at the same time | 11 ms |
| Ours, in a second run | 19 ms |
| with the block cache alone | 21 ms |
| without `avoid_unnecessary_blocking_io` alone | 52 ms |
| without `bytes_per_sync` alone | 47 ms |

This points at two causes, which would explain why the first setting alone had not been a cure: a
reader that is left to free a buffer or a file, and a whole file written back at once. It is one
run of each on a busy machine, so it is a lead and not a proof. A resident listener's reads do not
touch RocksDB at all.

## Listing behind a million deletes

RocksDB steps over each tombstone, for 130 to 290 ms. Range deletes would hide them, but only for
batches, and a thousand of them still mean a thousand seeks; that was rejected on paper. Instead the
writer sampled deletes, found the empty range that followed, and grew it as its end was deleted.
Cursors jumped over those gaps.

| Deletes | First list | Later lists |
|---|---|---|
| In listing order, in batches of 1,000 | 5.2 ms, in a cold JVM | 0.6 to 3.7 ms |
| In random order | 175 to 240 ms | The same, until a compaction, which took longer than the 4 s watched |

Random order stayed slow on a replica with no resident copy, so [exact counts](reads-from-disk.md#listing-behind-deletes-in-any-order)
have replaced the probes.
