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

## The inventory on SQLite, at first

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

## Backlogs, at first

3 million changes at 50 million keys, from process start until the slowest view had caught up. That is
`size_histogram`, whose 400,000 rows merge least.

| | SQLite | PostgreSQL | Load |
|---|---|---|---|
| One 1 MiB page in flight (`8a36d6e`) | 180,000/s | 141,000/s | 89; 134 |
| Eight 256 KiB pages in flight (`bf99440`) | 166,000 and 138,000/s | 120,000 and 112,000/s | 71 to 81 |

The guess was that the one page in flight set the pace. These runs do not bear it out. The views' threads ran less than
half the time on a machine short of cores, and their CPU time alone would allow about 300,000/s on SQLite. The pipeline
stays for separate machines, where one page in flight had held a scan to 200,000 keys/s; its gain there is not measured.

## Fewer fetches and fewer objects

A profile of a backlog on two cores put 19% in the compiler, 18% in folding changes into hash maps, 15% in SQLite, 11% each
in sorting rows and in the collector, and 14% in receiving and parsing. Each of the three views fetched every page, and a
row in a batch was about ten objects, all of which survived several collections. So `ba47e1b` made two changes:

- **Views share pages** through a small cache, as they do scans, and fetch on a common beat. Each still parses for
  itself. Sharing parsed pages was rejected on paper: a batch's worth of them would live as long as the rows did.
- **A batch of totals is a few arrays.** Keys are packed so that their bytes sort as the rows do.

15 million keys, from process start, alternately. The mirror had two cores and a raised priority. One of the first pair
also took all of the machine's disk interrupts.

| Backlog | Before, changes/s | After | Mirror's µs per change | Listener's |
|---|---|---|---|---|
| 2.3 million, first pair of cores | 121,000; 146,000 | 154,000; 157,000 | 11.8-14.2 to 10.7-10.9 | 2.4 to 0.9 |
| 5.3 million, first pair | 107,000 | 170,000 | 11.9 to 7.4 | 2.5 to 0.8 |
| 7.2 million, second pair | 181,000; 165,000 | 266,000; 262,000 | 9.5-10.3 to 6.6-6.9 | 2.8 to 1.0-1.1 |

The compiler takes about five CPU-seconds after each start, which is why short backlogs gain least. A mirror that is
caught up gained nothing: at 20,000 writes/s it spent 27 µs a change before and 28 to 30 after, mostly in SQLite, since a
commit every 20 ms merges few rows. Slowing every view but `bucket_usage` would cut that, and was not done, because the lag
goal holds for all of them.

## Checkpoints beside the writer

Timing each step corrected the guess that the disk alone held the inventory back. For 20,000 changes the writer spent
300 ms in statements, 280 ms in commits and 380 ms in a checkpoint, one after another, while the disk took as many
random pages in about 250 ms. The inventory alone, 15 million keys, draining for 10 to 20 s from process start:

| | Changes/s | |
|---|---|---|
| As it was | 16,000; 16,700; 17,700; 18,800 | |
| The same on tmpfs | 43,000 | The limit that the CPU sets |
| The file mapped into memory | 18,300 | Within the noise, with or without the last row's change |
| Mapped, and a checkpoint every 256 MB | 19,600 | Each stops the writer for a second |
| **Checkpoints on a second thread** | 22,900; 24,700; 24,900 | The writer still waits about 400 ms whenever the log starts over |

A log can start over only once all of it is copied, which never happens behind a writer that never pauses. So past 256 MB
the thread makes up to three more passes, and the writer copies the rest. A sync of the database after each pass took
0 to 4 ms, so SQLite had already made it, and it was dropped. With the totals in the same file, at 20,000 writes/s, neither
batches of 30,000 rows nor those with 2 KiB pages helped: the inventory's lag stayed at 2.5 to 10 s, and the totals' grew.
What remains is 10 to 15 KB written for each change, which no layout that answers queries by key avoids.

## A file for the inventory

One writer cannot do both jobs. The inventory alone keeps it busy for 0.6 to 0.8 s of each second. In the same file the
totals add 60,000 rows a second, and log each on a page of 4 KiB instead of 1. So since `08d8032` views with a row per
object have a second file. The price is an `ATTACH` for whoever joins them with the totals.

15 to 18 million keys at 20,000 writes/s, with one second doubled. The mirror shared four cores with the cluster and the
generator, whose own write p99 was 180 to 500 ms. Commits within 1 s:

| | `objects` | `bucket_usage` |
|---|---|---|
| 25 s, four runs | 88%, 96%, 98%, 93%; all within 2.5 s | All; 90 to 96% within 100 ms |
| 45 s, the mirror at a raised priority, two runs | 98.4%, 98.9%; all within 2.5 s | All; 95 to 96% within 100 ms |
| 25 s, batches of 2,000 rows instead of 10,000, two runs | 1%, and most beyond 2.5 s; 100% | All |
| The same, and the log starts over at 64 MB | 11% | All |

Small batches seem to win while the disk is quick and to lose badly when it is not, so the size stayed. No setting moved
the inventory's top speed beyond the noise. Draining a backlog for 8 s each, in changes a second: 29,200 and 25,700 (profiled) as it
is, 29,500 mapped into memory, 25,900 with a 1 GiB cache, 28,500 with 32 MiB, 28,100 with the smaller log, 32,300 with the smaller
batches, and 23,600 without syncs. Four fifths of the thread's CPU is in SQLite and its system calls.

PostgreSQL's backlog was profiled too: 3.9 million changes at 131,000 to 155,000 a second, with the mirror, the server and
the cluster on those four cores. The mirror took 50 CPU-seconds and the server 20 to 24. Of the mirror's, folding was 22%, the
compiler 18%, the collector 12%, parsing 11% and the driver 6%. Sending rows as arrays could save only a part of the
last and of the server's, and was not built.

## Ten mirrors

Three voters, two listeners, 2,000 writes/s for 20 s; the leader's own counters.

| Mirrors | Checks answered | Sent to peers | CPU |
|---|---|---|---|
| 0 | 226 | 12.2 MB | 14.9 s |
| 10 | 224 | 11.2 MB | 12.6 s |
