# Loading a new cluster in bulk

## Problem

An import stored 0.2 million keys a second, which is three hours at two billion keys. A restore read its file three times on one thread, and filled one voter at 0.9 million a second.
Every listener then had to copy and convert that store. A benchmark with 300 million keys loaded for 1,286 s, so large sizes were seldom run.

## Design

A source hands on *parts*: stretches of ascending rows, on any thread and in any order. Each part is written at once as RocksDB tables and as listeners' runs.
Counts, digests, buckets' totals and storage classes add up across parts. At the end the parts are ordered by their first keys, and an overlap is refused.
The stores are built in `state.new` behind the mark of an unfinished folder, so the rules for a crash are those that `--create` already had.

| Question | Chosen | Passed over, without building it |
|---|---|---|
| How is a backup divided? | At its LZ4 frames, found by hopping over the blocks' lengths. Writers now end a frame every 64 MiB | One thread that unpacks and deals out rows. It suits any file, but we estimated a limit of 6 million rows a second, and a gigabyte in flight |
| When is it checked? | While it is loaded. Nothing opens unless the sums match | Reading it through first. With `--config`, a damaged backup now leaves a folder that is marked unfinished, where it left none |
| How are inventories sorted? | By `import`'s sorter, once for each core. Its files have an index of frames, so each range of keys merges its own stretch of all files | Dealing rows into ranges as they are read. That needs a sample first, and the start of a sorted or gzipped file is no sample |
| Which versions do their rows get? | All the same: the files' time in milliseconds | Numbering them, which needs every range's count before any is written. The constant 1, which a second load of other files would repeat |
| How do voters get the same rows? | Each runs the command. Nothing depends on the number of cores or on which file ends first | Copying one voter's folder, which holds its identity |
| How do nodes on one machine get them? | Copies. `bench create` uses hard links | Links for real data too, where one bad sector would harm every replica |

One thing still depends on the clock: rows of one key whose times lie in the future are unsettled. Voters that judge that differently print different digests, and elect no leader.

## Results

Four cores of a busy 32-core virtual machine, with the mix's keys. Each figure is one run, and includes the JVM's start and its compiling. **Nothing was run on 16 cores.**

| Source | Millions of keys | Stores | Seconds | Million keys/s | CPU-seconds a million keys | On 16 cores, calculated |
|---|---|---|---|---|---|---|
| A backup, by 0.3.0 | 10 | Voter | 21.1 | 0.47 | 3.3 | No faster |
| A backup | 10 | Voter | 5.6 | 1.8 | 1.8 | |
| A backup | 10 | Both | 8.5; 11.0 beside other tests | 1.2; 0.9 | 2.7; 2.6 | 5 to 6 million/s |
| An inventory in no order, as 16 gzipped files | 8 | Both | 22.5; 23.3 with a profiler | 0.35 | 10.2; 10.5 | 1.5 million/s |
| `bench create` | 10 | Both | 6.9 | 1.4 | 2.4, with claiming its heap | |
| `bench create`, the voter on tmpfs | 500 | Both | 198 | 2.5 | 1.4 | 11 million/s, if the disk takes 1.3 GB/s |

The serial part is the start, of 2 to 5 s, and the end. At 500 million keys, taking in the tables and finishing both folders took 0.34 s. So it is under 3% of that run, and would be about 10% on 16 cores.
The last column divides 16 cores by the CPU time. By it the floors of 1 and 3 million are met, and the goals of 3 and 8 are not.

An inventory's profile is flat: writing the stores 12%, decoding fields 11%, sorting 10%, the CSV lexer 9%, compiling 9%, gunzip 8%, the collector 8%, writing sorted files 7%, merging and unpacking them 7%.
Three million a second would need half of that gone, which means a second reader that works on bytes. We kept one reader, so that `load` and `import` cannot read a file differently.

A single inventory file is read by one core. So is a backup with one frame, and so are a backup's other rows, which lie in its first frame. That will matter if a kind of row comes to rival objects in number.

## What the tests found

`LoadTest` compares `load` with `import` on random files, and kills it. `BulkLoadTest` fails each sync in turn. Our test of damaged backups was wrong at first:
it expected every flipped bit to be refused, but LZ4 ignores the top bit of a frame's end mark, which carries no data.

`up` used to make an empty cluster in a folder where a restore had been killed during its first voter. The folder now has a mark that makes it refuse.

## 500 million keys

**The floor of a billion keys was not run.** A voter and a listener would have taken 118 GB, and other work needed part of the machine's memory and its 75 GB of free disk.

`testing/bench/large.py` ran one voter and one listener, without TLS, each capped at 8.6 bytes a key. The voter's 32 GiB lay on tmpfs, outside its cap, so **its figures include no disk**.
The listener's 24 GiB lay on a shared disk. The voter, the generator and any tool shared four cores, of which the listener could use two. The traffic was 10,000 reads/s and 20,000 writes/s.
The stores were freshly built, so no run reached the merges or compactions of an old store. None of 10 million checked answers was wrong.

| | Measured | At two billion keys, scaled |
|---|---|---|
| The mix for 60 s: reads' p50, p99, maximum; writes' p99 | 1.5, 8.6, 31 ms; 9.4 ms | |
| The same beside a compiler on those cores | 5.7, 224, 522 ms; 522 ms | |
| The listener's CPU and disk pages for a read, with applying | 86 µs, 0.74 | The same |
| From a process's first log line until it listens: voter; listener | 1.3 to 2.2 s; 1.3 to 2.7 s | 10 s or less |
| The listener is killed, until it is ready | 8.5 s. No read failed, but their p99 was 4.1 s | Replay is bounded by the buffers, and not by the keys |
| The same beside a test suite | 29 s, and calls were refused | |
| Ledgerview's totals | 382 s. Traffic ran for the first 150 s, and tests for the first minute, when 430,000 calls were refused. Without either, 1.6 to 2.6 million rows/s | 13 to 25 min |
| The first 30 s of a backup | 630,000 rows/s, with a read p99 of 21 ms | 53 min, and then writing the file |
| The voter's indexes | 40% of their room | The same share |

Audits were not timed. By their pace, a voter's takes 28 minutes at this size. Pins were opened only by Ledgerview and the backup, which had rows within 5 s.

Loading was the worst of what grows with the keys, and the backup now is. We first guessed that Ledgerview scans once for each view, since `up` reported 13 million objects of 10.
The views share their pages, and only that message added them up. The real limit of a scan is that a two-core listener gives scans one thread, which waited for the disk 42% of its time, in reads of 65 KB.
Overlapping those waits could gain up to 1.7 times. A second thread would do it, but could take both cores where the store is in memory, so it needs a measurement of reads on an idle machine. It was not built.

## Details that the manual leaves out

These held for 0.6.0.

### Import, load and export: fill a new cluster

- Buckets, and rows that have no time, get the time from the manifest or `--as-of`. Files that share that time are ordered by their rows alone, so a rename or an undelete needs `placedMs`.
