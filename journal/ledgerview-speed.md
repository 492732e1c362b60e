# Ledgerview's lag and backlogs

**Problem.** Lag p99 within 1 s (goal 100 ms) at 20,000 writes/s, also with the inventory, and 200,000 changes/s from a
backlog. The benchmark scatters its writes evenly, so few changes in a transaction share a row or a page.

All runs here shared a 32-core machine and its one disk with other work, at load averages from 10 to 160. Compare
neighbouring rows only. Each is one run, with a 512 MiB heap.

## SQLite's page size

Three views of totals, fed by a synthetic source with 5 million keys in 40,000 buckets; 6 to 10 s each.

| Page | Checkpoint every | Sync | Lag p99 | Written |
|---|---|---|---|---|
| 4 KiB | 4 MB | full | 144 to 159 ms | 213 MB/s |
| 4 KiB | 64 MB | full | 78 to 83 ms | 171 MB/s |
| **1 KiB** | **64 MB** | **full** | 70 to 79 ms | 50 MB/s |
| 1 KiB | 16 MB | normal | 77 to 82 ms | 74 MB/s |

A commit logs a whole page for each row. Syncing less showed no gain, and would let an index go back after a power cut.
With the inventory, 1 KiB pages kept up with about 4,000 changes/s and 2 KiB with 7,000, so a database that is created
with an inventory keeps 4 KiB.

## The inventory on SQLite misses its target

50 million keys (10.2 GB, built in 421 s), `bench`'s writes for 30 s, at `bf99440`.

| | Writes/s | Inventory's lag | Totals' lag | Written |
|---|---|---|---|---|
| One file | 5,000 | 99.7% of commits within 1 s | the same | 88 MB/s |
| One file | 20,000 | 18 s at the end, and growing | mostly 1 to 2.5 s | 137 MB/s |
| The same, with checkpoints on a second thread | 20,000 | 14 s, and growing | the same | 156 MB/s |
| Inventory alone | 10,000 | 4 s at the end | | 99 MB/s |
| Inventory alone | 20,000 | 9 s, and growing | | 162 MB/s |
| The same, with checkpoints on a second thread | 20,000 | 12 s, and growing | | 143 MB/s |

Each change dirties its own leaf, which is written to the log and again to the database. Every overloaded run wrote at
much the same rate, which points to the disk. The second thread made no clear difference and was never committed. Two
layouts were rejected on paper: a small table of recent changes is itself written at random and must be merged in the
end, and a heap with an index of hashes cannot answer a query by prefix.

PostgreSQL appends rows and checkpoints rarely. With 5 million keys and 4 GB of shared buffers it kept up at 20,000
writes/s, with 99.1% of the inventory's commits within 1 s and 96% within 100 ms. A build of 50 million was stopped at
a third, for lack of disk.

## Backlogs

3 million changes at 50 million keys, from process start until the slowest view had caught up. That is
`size_histogram`, whose 400,000 rows merge least.

| | SQLite | PostgreSQL | Load |
|---|---|---|---|
| One 1 MiB page in flight (`8a36d6e`) | 180,000/s | 141,000/s | 89; 134 |
| Eight 256 KiB pages in flight (`bf99440`) | 166,000 and 138,000/s | 120,000 and 112,000/s | 71 to 81 |

The guess was that the one page in flight set the pace. These runs do not bear it out. The views' threads ran less than
half the time on a machine short of cores, and their CPU time alone would allow about 300,000/s on SQLite. The pipeline
stays for separate machines, where one page in flight had held a scan to 200,000 keys/s; its gain there is not measured.

## Ten mirrors

Three voters, two listeners, 2,000 writes/s for 20 s; the leader's own counters.

| Mirrors | Checks answered | Sent to peers | CPU |
|---|---|---|---|
| 0 | 226 | 12.2 MB | 14.9 s |
| 10 | 224 | 11.2 MB | 12.6 s |
