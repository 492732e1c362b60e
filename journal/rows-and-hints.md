# What a small pool holds: rows, hints and pinned filters

## Problem

At two billion keys the pool holds under a tenth of the store, and 0.5.0 used it badly in three ways.

1. A busy key kept its whole page, though its ninety neighbours are seldom busy. In a model, pages leave 0.52 disk reads for a stat, and rows 0.46 after ten minutes.
2. A run of which a listener owns under half has no hash index in memory. With 30 million keys nearly every stat of its own ranges searched the ordered index and then the page, which took 46% of the loops' time.
3. A merge's new filters stayed on the disk while the pool was full. Under `engines` only 11 of 73 MiB were in memory, and reads fetched 0.049 filter pages each.

The figures below are of [a very busy machine](waiting-in-batches.md#result).

## Rows

| Choice | Alternative, and why not |
|---|---|
| A row is named by its **run** and key, so it is never stale | By its key alone, it would outlive a merge. But merges would have to remove rows and race with the readers that add them, and a slip is a wrong answer. The price is one disk read for each busy row whenever its run is rewritten |
| SipHash-2-4 with 128 bits and a secret | The key itself would more than double a row. A prototype's 96 unkeyed bits would let one tenant make keys that collide |
| Its frames are **pages of the pool**, up to a quarter, and are replaced like any other | A fixed share would take memory from a listener whose reads are routed, or whose store fits |
| Only for a base of over four times the pool | With a smaller one, nearly empty frames of rows would displace pages that are read often. We did not measure where the line lies |
| A page that is read twice within a short time enters the pool | Otherwise a job that stats every file of a folder would read one page ninety times |
| A row takes one to four cache lines | One line holds the benchmark's records, but not one with a long location |

A writer changes a frame under the pool's lock, and readers see that as if the page had left and come again. So they still take no lock, except to count the first uses of a row.

| All keys, 25,000 reads/s, from the 70th to the 90th second; one run each | Pages a read | Reads that waited | The loops' µs a read |
|---|---|---|---|
| Without rows | 0.499 | 45.3% | 24.8 |
| With them | 0.447 | 39.8% | 24.1 |

**We expected more of the processor.** In turns of a second, rows took 21.0 µs against 20.3 without, so their effect on it is within the noise. They stay because the disk is the next limit. The model says that they gain for hours, which we did not run.

The first version chose a row's victim by the key's hash. Two busy keys could then evict each other for ever, and a test missed 168 of 500 busy rows. Each set now has a clock's hand.

## Hints

A shared table, of a 128th of the pool, remembers where a search found a key or a folder's first row. The next read goes the way of one that a hash index has named, with its waits for memory overlapped.
The row's key is compared, so a wrong hint costs only a search. A slot names its run exactly, because a place in another run could lie outside the page, and would look like damage.

The row cache could have done this job for stats, but it would hold a second copy of rows that are in the pool, at 64 bytes for a hint's 8.

| The loops' µs a read, in turns of a second: median, and quartiles | Without | With hints |
|---|---|---|
| Own ranges, 50,000 reads/s offered | 9.5 (8.7 to 10.0) | 7.6 (7.5 to 8.4) |
| All keys, 25,000 reads/s | 21.4 (20.4 to 22.1) | 20.3 (20.0 to 20.8) |

At full size a range is about as long as a run, so more runs have their hash index, and the gain should be smaller.

## Pinned filters and indexes

`Preload` reads and pins the ordered index and the filter of each current run, as far as half of the pool holds them. A replaced run gives its pins up at once.
So filters that exceed a quarter of the pool are now used in part, where none was fetched before.

**We measured no gain.** Under `engines`, from the 45th to the 70th second of a fresh store, 21.6% of reads waited with pins and 21.7% without, and they read 0.96 pages against 0.92.
Such a run merges next to nothing into the base, so the filters that were loaded at its start have no reason to be missing. The case for pins is the third problem above, of which only a test shows the cure.
Reads of the listener's own ranges still fetched under 0.001 pages each.

We first had a merge put its filters into the pool as it wrote them. That pushed out kept rows while the old run was still pinned, and `KeptRowsTest` failed. Reading them back adds about 1.5% to a base merge's reads.

### They pushed out a listener's own rows

[At full size](full-size-first-figures.md), reads of a listener's own twentieth went from 0.04 pages to 0.11 to 0.16. The pool has 5.3 bytes a key. Own rows take about 2.8 of them, the top levels 0.7, the upper hash indexes up to 1.2, and the pins took 1.3, mostly for other listeners' ranges.
A store that only `bench create` had aged did not show it, and fetched under 0.005 pages a read with pins.

One listener had 10 million keys, aged by 1.5 million real writes, and took 42,000 reads/s of its own ranges beside 14,000 writes/s. The setting changed in the running process, in this order, with two steps each. The machine was busy, so only counts are given.

| What is pinned | Pages that reads waited for, for each read | With the merges' pages |
|---|---|---|
| Every run's index and filter | 0.16, 0.12 | 0.26, 0.19 |
| Those of runs that have kept rows | Under 0.005, twice | 0.05, 0.05 |
| **Nothing** | Under 0.005, twice | 0.03, 0.03 |
| Every run's again | 0.17, 0.17 | 0.22, 0.23 |

So a store now pins nothing while it keeps ranges. Reads that are not routed fetch the indexes and filters that they need, as in 0.5.0. That was 0.01 pages a read for the mix, in the first minute after a start. The deeper upper levels, our other suspect, were not to blame.

## Ten billion keys

By calculation their filters and indexes take 17 GB, and the default pool stopped at 16 GiB or eight times the heap. It now goes to 32 times the heap, which is 64 GiB by default.
The replacement tables moved out of the heap for that, and take memory only as the pool fills. The store's reserve of descriptors doubled, to 65,536. **We ran neither at that size.**
