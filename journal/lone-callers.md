# What limits lone callers

## Problem

With TLS and one request in flight on each of 1,536 connections, a two-core listener [held 20,000 reads/s](full-size-first-figures.md) within a p99 of 10 ms, and peaked at 44,000. The floor is 30,000. [The first trace](lone-requests.md) had run only on a crowded machine.

**Outcome: the floor is still missed.** A lone read now takes a tenth less of the processor. The tail begins at about two thirds of the peak, because the cores are by then nearly full.
Reads are late when a merge or the compiler must have its share. [No change of scheduling cured that](#options-for-the-tail).

## The first trace

[A patch](lone-callers-trace.patch), for `febf88de4`, has the generator and the listener write each read's times into shared memory, and joins them with the checks, the disk's reads, and all three JVMs' pauses.
It ran once, on an idle 32-core machine whose host kept no time, with `full_size.py`'s listener and 50 million keys. **Only `bench create` had aged that store.** Steps lasted 8 s, in this order, on the build before this entry's change. No answer was wrong.

| Reads/s | p99, ms | % of a core: loops; `core`; merges | p99 of each wait: socket; next check; round trip; applying; waking; disk and answer | Of the slowest 2%: disk and answer; socket; pauses |
|---|---|---|---|---|
| 25,000 | 4.9 | 122; 20; 16 | 1.4; 1.1; 0.7; 0.3; 0.8; 2.1 | 37; 16; 25 |
| 35,000, for the first time, under `perf` | 57 | 152; 21; 11 | 14; 1.6; 1.0; 0.3; 6.8; 33 | 67; 9; 24 |
| 35,000 | 7.5 | 143; 19; 12 | 2.6; 1.1; 0.7; 0.2; 1.2; 3.9 | 58; 20; 15 |
| 45,000 | 46 | 159; 19; 12 | 8.3; 1.4; 0.8; 0.2; 3.9; 28 | 89; 0; 9 |
| 35,000, no writes | 6.0 | 150; 13; 0 | 2.0; 1.1; 0.4; 0; 0.7; 2.9 | 63; 21; 5 |
| 50,000, no writes | 37 | 174; 13; 0 | 9.2; 1.1; 0.4; 0; 3.8; 27 | 100; 0; 0 |
| 35,000, merges in the idle class, twice | 7.4, 6.0 | 145; 20; 14 | 2.8; 1.2; 0.6; 0.3; 1.2; 3.7 | 54; 23; 20 |

"Disk and answer" includes the wait for the loop's turn, and for the loop to see that the disk has finished.

- **Slow reads wait for their loop.** Every part that grows is a queue at the loop. The check's round trip stays within 1 ms, and applying within 0.3. The generator was late only once all of its connections were in use.
- **Half the peak is not half the processor.** At 25,000 the cores were 79% busy, since a loop wakes for nearly every request: 49 µs a read, against 35 at 45,000. So "half a core idle" was less room than it seemed.
- **Pauses are a minor part.** The listener paused for 3 to 9 ms every two seconds, the voter for 3 to 7 as often, and the generator for 2 to 5.
- **Other threads seldom hold a loop's core.** Their runs of over 1 ms took about 1% of the two cores. We had expected this to be the cause, and the idle class to cure it.
- **The first time at a rate was far worse than the second.** Its seconds had p99s of 97, 39, 23, 23, 26, 6, 12 and 12 ms, while the optimizing compiler ran for 3% of the time and waited for 14%. `perf` cost little in a later step.
  We infer that longer queues take branches that the JVM had left out. On a busy machine, its recorder showed the compiler at work for 50 s after a start, and some twenty pieces of code discarded in the minute after the 70th second.
- **Merges got less than their 16%** from 35,000 up, so these short steps flatter the listener.

We did not trace a store in memory. The run reached its time limit before it had tried the voter on another disk.

## Where a read's time goes

By async-profiler, near saturation on a busy machine, as shares of the loops:

| Sockets and epoll, in the kernel | The store | The disk: submitting; taking pages | BoringSSL | Netty: queues, allocator, TLS handler | Our decoding, rights and scheduling |
|---|---|---|---|---|---|
| 27% | 15% | 8%; 5% | 9% | About 21% | About 15% |

The profile is flat. Each connection is used every 50 ms, so its kernel socket, its TLS state and its Java objects have all left the processor's cache.

## Options for the cost

Settings took turns four times a second in one process, at 30,000 reads/s and 2,000 writes/s on a busy machine. The figures are the loops' and `core`'s µs a read: the median, and the quartiles.

| Option | Without | With | |
|---|---|---|---|
| **Short messages pass Netty's queues and allocator** (`ShortcutTls`) | 42.8 (41.5 to 47.2); 43.1 (39.2 to 46.2) | 39.6 (36.4 to 43.9); 38.7 (35.9 to 42.0) | Kept |
| [Encrypt 32 replies, and then send them](lone-callers-staged-sends.patch), to keep the code cached | 42.2; 44.2 | 41.6; 44.0 | Within the noise |
| A tick of 2 ms in place of 1 | 41.7 (41.2 to 42.1) | 40.0 (39.1 to 40.8) | Not kept: it adds up to 1 ms, and we did not time the p99 |
| Compact object headers, in a second listener on the same cores | 50.1 to 51.6, the loops alone | 49.1 to 51.2 | 1 to 2% in each of four steps. Not kept |
| Our own TLS records, with the JDK's cipher | | | Not built. It could save only a part of BoringSSL's 9%, and would put hand-written cryptography on every read |

`ShortcutTls` uses the same engine, with buffers that belong to the loop, and writes to the socket itself while nothing else is queued there. What the socket does not take goes the usual way.

Its first version had a fault that a test found. The engine reports a damaged record only after it has been asked for its alert, so the connection stayed open and silent.
Netty's handler holds another trap: if it has passed nothing on, it reads again although reading is paused.

## After the shortcut

0.5.0 (`d8d6d1de`) and `ab7e9d321` ran alternately on an idle machine, each with 50 million keys, aged by real writes. The host kept 0.3% of the time from the first run, and none from the others. No answer was wrong.
This also measures [the end of the pins](rows-and-hints.md#they-pushed-out-a-listeners-own-rows), and all earlier changes. Each cell has the read p99 in ms of every run, in order.

    full_size.py FOLDER all:40000,50000,65000 own:120000,160000 lone:25000,30000,35000,40000,45000 peak

| | Reads/s | 0.5.0 | `ab7e9d321` |
|---|---|---|---|
| Lone callers | 20,000 | Refused reads in each | |
| | 25,000 | The same | 5.1, 5.9, **17** |
| | 30,000, the floor | The same | **11, 22, 75** |
| | 35,000 | | **34, 10.1, 65** |
| | 40,000 | | **25, 23, 416** |
| | 45,000 | | **75, 166, 635** |
| Their peak, in thousands | | 33.3, 30.6, 28.2 | 52.6, 55.4, 33.6 |
| µs a read at that peak | | 59, 65, 70 | 38, 36, 59 |
| All keys | 30,000 | **46**, 7.6, 7.9 | |
| | 40,000 | **745**, 6.8, **12** | 8.4, 8.5, 7.9 |
| | 50,000, the floor | | **18**, 6.3, **106** |
| | 65,000 | | **110, 103, 123** |
| Own twentieth | 90,000 | **19, 31**, 6.8 | |
| | 120,000, the floor | **30, 116**, 6.1 | 6.0, **16**, 7.5 |
| | 160,000 | | **114, 248, 167** |
| Its pages a read, merges included | | 0.04, 0.04, 0.03 | 0.01, 0.02, 0.02 |
| Bytes that merges write for a write | | 1,336, 1,474, 1,416 | 783, 861, 811 |
| Their share of a core | | 0.28, 0.28, 0.27 | 0.16, 0.17, 0.18 |
| Bytes of disk for a key | | 61.2, 62.7, 64.2 | 63.2, 64.2, 65.7 |

Scaled by 0.5.0's median of 30,000, the floor for all keys is 37,500, and is met. Scaled likewise, the merges' floors are 708 bytes and 0.14 core, and are missed. `engines` and PostgreSQL were not run.

**Two things are unexplained.** In the third run a lone read cost 60% more at the peak than in the others, although no time was stolen. And this store did worse than the traced one, which had held 50,000 of all keys (6.2 ms) and 140,000 of its own (5.3).

## The second trace

This one ran on a store of 50 million keys that real writes had aged, on an idle machine. It also sampled each thread's running time every 20 ms, so that we could ask what ran while reads were late, meaning over 10 ms.
The host kept next to no time, but **the machine was of the slow kind,** like the third run above: the peak was 31,000.

We first repeated the benchmark's order of steps. The listener's own ranges took 160,000 batched reads/s at 10.5 ms, its best yet, and then every lone step from 25,000 up was overloaded.
Then three new listeners each took 21,000 reads/s, two thirds of that peak, in steps of 8 s. These are all the steps with default scheduling:

| Listener and step | p99, ms | Late, % | % of a core: loops; `core`; merges | While reads were late: urgent merges; compiler; loops waiting for a core |
|---|---|---|---|---|
| The first step of the first, 45 s after the load began | 766 | 75 | 133; 28; 23 | 19; 5; 62 |
| The same of the third | 532 | 46 | 129; 29; 23 | 20; 7; 64 |
| Later steps of the first | 13.6 | 2.0 | 125; 29; 19 | 19; 12; 65 |
| | 24.2 | 5.9 | 130; 30; 16 | 15; under 5; 59 |
| Of the second | 11.8 | 1.6 | 123; 29; 15 | under 5; 11; 54 |
| | 9.9 | 1.0 | 123; 28; 18 | 20; under 5; 56 |
| Of the third, with compact headers and no trimming of native memory | 6.5, 6.3 | 0.2 | 114 to 116; 25 to 26; 14 | |

- **The cores are full.** Where later steps were near or over 10 ms, these three took 167 to 176% of the 200. In the first trace they took 174 at 35,000, and machines as fast as that one peak at about 53,000. So the knee lies at the same share of both peaks.
- **Late reads coincide with work that cannot wait any longer.** `urgent-merge` took at most 3% of a core in each later step, and the compiler 5. While reads were late, one or both took 11 to 20.
  `urgent-merge` has the loops' priority, and runs when merges at leisure have fallen behind. Late reads spent their time at the loop: about two thirds in waiting for the disk and their answer, and most of the others in the socket.
- **A listener is not warm after 45 s of this load.** The JVM discarded 14 to 34 compiled methods in each first step, and at most 9 in a later one. Merges were also still paying for the slow start.
- **It is not the collector.** Its pauses were 5 to 6 ms in the median, one every 4 s at the listener, and at most 17% of the late reads of any later step were near one.
- **It is not memory, nor the read checks.** No step had a major page fault. The check's round trip was the largest part of 17% of one step's late reads, and of under a seventh in the others.

Our wrong guesses were the voter's compactions on the shared disk, the cgroup's limit, and a starved merge that holds the pool's lock. We did not rule out the last directly, but loops that wait for a lock sleep, and these were running or waiting for a core.

## Options for the tail

Each was switched on in a running listener for one step, between the steps above. [The patch](lone-callers-trace.patch) has the switches. Default steps of the same listeners had p99s of 6.3 to 24 ms, so **nothing here is a proven gain, and none was kept.**

| Option | p99s, ms | What else it did |
|---|---|---|
| An urgent merge rests for two thirds of the time, until the writer would have to wait | 27.6, 9.3, 11.2 | Nothing. The work still has to be done |
| A merge at leisure never rests, so as not to become urgent | 122, 11.4 | It still did |
| An idle loop sleeps for 250 µs, and so takes its sockets in batches | 16.3, 9.8 | The loops took 0 to 4% less, and the median rose by 0.9 to 1.4 ms |
| The same for 500 µs | 6.8 | The loops took 101% of a core against 115. The median rose by 1.2 ms |
| The first three together | 10.4, 8.9, and 58 as a first step | |
| A tick of 2 ms | 22.4, 7.1 | `core` took 21 to 24% against 29. The median rose by 0.6 to 1.1 ms |
| Loops that are not pinned | 23, 53, and 12.9 with sleeps of 250 µs | Worse, as in earlier trials |
| Compact headers, and no trimming | 6.5, 6.3 | Loops 7% cheaper, but in another process at another time. A paired trial had shown 1 to 2% |

The long sleep and the long tick together might free a tenth of the two cores. They would add about 2 ms to every read of a busy listener, and we could not time what that costs batching clients.

## Tuning the peer

The PostgreSQL standby's first run on an idle machine peaked at only 3,161 reads/s, with 11 pages of 4 KiB read for each, so we tuned it. These are single steps of 6 s on a busy machine, with 5 million keys in 420 MiB, and 10,000 writes/s.

| Shared buffers | Other settings | Peak | µs; pages for a read | Writes |
|---|---|---|---|---|
| A quarter of the memory | An eager background writer, as before | 8,635 | 186; 5.1 | Kept up |
| | And whole pages in the log | 7,525 | 213; 5.9 | Kept up |
| 60% | The eager writer | 8,890 | 207; 4.8 | Kept up |
| **55%; 60%** | **No background writer** | 10,172; 9,655 | 175 to 186; 4.6 to 5.0 | Kept up. Chosen |
| 60% | That with 8 backends, and not 16 | 7,841 | 210; 5.6 | Kept up |
| 60% | Direct I/O, twice | Over 11,900; over 13,900 | 135; 2.3 to 2.9 | A quarter were not done, since replay cannot prefetch |
| 60% | Direct I/O, with I/O workers | Over 12,300 | 146; 2.7 | Kept up, with a p99 of 1.2 s |

The disk's read-ahead was 8 MiB, and we had no right to change it. It made the backends read about 1.6 times what they asked for. So the final runs include one with direct I/O.

## The release

0.5.0 (`d8d6d1de`) and 0.6.0 (`ddf5c570a`) ran alternately on an idle machine, each with 50 million keys, aged by real writes. No answer was wrong.
The host kept 0.2, 0.1 and 0% of the time from 0.5.0's runs, and **1.6**, 0 and 0% from 0.6.0's. Each cell has the read p99 in ms of every run, in order. Bold steps missed a limit.

    full_size.py FOLDER all own:120000,160000 lone:10000,15000,20000,25000,30000,35000,40000 peak engines:11000,14000

| | Reads/s | 0.5.0 | 0.6.0 |
|---|---|---|---|
| Lone callers | 10,000 | 3.7, 3.7, 4.7 | 3.0, 3.4, 3.4 |
| | 15,000 | 6.4, 5.3, 8.0 | 3.3, 3.8, 3.8 |
| | 20,000 | 6.3 with 61 failures, **9.2** with 110, 6.7 | 2.7, 4.5, 5.5 |
| | 25,000 | **28, over 1% failed, 45** | 4.2, **11.1**, 6.5 |
| | 30,000, the floor | | **9.6**, probably over 10 for stats or small lists alone; **13.2, 19.1** |
| | 35,000 | | **11.1, 17.2, 98** |
| | 40,000 | | **12.7, 98, 1,884** |
| Their peak, in thousands | | 40.2, 33.7, 32.7 | 59.1, 37.9, 47.1 |
| µs a read at that peak | | 50, 59, 61 | 34, 53, 42 |
| All keys | 10,000 and 20,000 | | **10.5** and **31** in the first, whose write p99s were 28 to 102 |
| | 30,000 | 4.9, 6.4, 6.3 | **17** in the first |
| | 40,000 | **18, 117, 20** | **22**, 6.6, 6.9 |
| | 50,000, the floor | | **47** in the second, 8.3 in the third |
| | 65,000 | | **207** in the third |
| Own twentieth | 90,000 | 5.2, **27, 11.2** | |
| | 120,000, the floor | **11.0**, 6.5, **70** | 5.1, 7.1, 5.6 |
| | 160,000 | | **317, 479, 14** |
| `engines` | 2,000 and 4,000 | 6.0 and **10.9** in the first | |
| | 6,000 | **120**, 8.4, 6.2 | |
| | 8,000 | **28, 41, 14** | |
| | 11,000 | | **293**, 9.8, **10.8** |
| | 14,000, the floor | | **532, 37, 379** |
| Bytes that merges write for a write | | 1,536, 1,601, 1,597 | 755, 831, 805 |
| Their share of a core | | 0.27, 0.30, 0.29 | 0.16, 0.16, 0.15 |
| Bytes of disk for a loaded key | | 61.1, 62.8, 64.4 | 62.3, 63.5, 64.9 |

Scaled by 0.5.0's medians, the floors are 30,000 for lone callers (missed), 37,500 for all keys (met in two runs), 180,000 for the own twentieth (missed), 10,500 for `engines` (met in one), and 799 bytes and 0.15 core for merges (each met in one at best).

- **The long run lasted 204 s, and not ten minutes,** since our time on the machine ended. At 25,000 lone reads/s its p50 was 1.5 ms, its p99 5.2, its p99.9 9.8 and its slowest read 31. The write p99 was 12.1. A step before it, 40 s after the load began, had a p99 of 65.
  **Merges wrote 1,126 bytes a write there, on 0.21 of a core.** So short steps, some of them overloaded, probably flatter the merges. The store ended at 67.4 bytes a loaded key. The mix adds a key for every five writes, which that figure does not count.
- **An audit** ran for four minutes on a busy machine, with 30 million keys (`a92b6c2eb`), and did not end. The disk reached 66.8 bytes a loaded key, and had 66.1 afterwards.
- **PostgreSQL 18 ran once,** with 12 million keys in 823 MiB. Its read p99s were 5.1, 7.3 and 348 ms at 1,000, 2,000 and 4,000 reads/s, with write p99s of 58 to 99. It peaked at 4,258, with 461 µs and 8.6 pages a read. Our peaks are 8.9 to 13.9 times that.
  **Do not rely on that ratio.** The read-ahead was still the machine's, and the run with direct I/O passed its limit of 140 s without a figure. An earlier study with easier writes had reached 10,000, against which the ratio would be 3.8 to 5.9.
- **The peak still varies by half between runs.** A cache line's round trip between two virtual cores took either about 150 ns or about 500, and changed from one sample to the next. Our guess is that the host moves them between chiplets, which a loopback socket feels most. Samples before and after a run cannot show that.

## Rooflines, and what to try next

| Missed floor | The limit | Next |
|---|---|---|
| Lone callers | Following, checks and merges take 0.35 to 0.5 of the two cores. At the knee, which lay at 21,000 and 35,000 in the traces, a read takes the loops 59 and 41 µs. [Sockets, the disk and BoringSSL](#where-a-reads-time-goes) are half of a read, so removing all else would at most double that | Time the long sleep with the long tick, also for batching clients. Let one node merge for the others. Run the generator on another machine |
| All keys | The doubled second at 50,000 needs 62,000 disk pages, of about 120,000 that this disk can give. At 22 µs a read in the mean, it also needs about both cores | Fewer pages a read, and merges that wait out the burst |
| `engines` | 1.7 pages and 108 µs a read in the mean. Even at 80 µs, the doubled second at 14,000 would need 2.2 cores. We have no profile of this build's listings | Profile it. Keep the upper levels' pages of busy folders |
| Merges and disk | A record's entropy is 32 bytes, and a fresh store takes 51 | Measure over an hour, by live keys, before changing anything |

A listener also needs over 45 s of load before its tail is normal. Training the JVM's cache with TLS and lone callers might shorten that.
