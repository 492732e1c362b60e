# What limits lone callers

## Problem

With TLS and one request in flight on each of 1,536 connections, a two-core listener [held 20,000 reads/s](full-size-first-figures.md) within a p99 of 10 ms, and peaked at 44,000. The floor is 30,000. [The first trace](lone-requests.md) had run only on a crowded machine.

**Outcome: the floor is still missed.** A lone read now takes a tenth less of the processor, and two runs of three held 25,000. The trace shows that the cores are nearly full long before the peak. It does not explain the whole tail, because it ran on an easier store.

## The trace

[A patch](lone-callers-trace.patch) has the generator and the listener write each read's times into shared memory, and joins them with the checks, the disk's reads, and all three JVMs' pauses.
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

## Options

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

## Result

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

## What to try next

1. Trace this very command. Three things differ from the traced run: real ageing, lone callers coming straight after an overloaded step, and each rate being met only once.
2. If the compiler is the cause, let it go ahead of the loops while it has work, or take a listener through long queues before it serves. A p99 of 22 ms at 30,000 and then 10 at 35,000 points that way.
3. For 50,000, the loops must take about 26 µs a read, and we estimate that they take 31. Sockets, the disk and BoringSSL are half of that. The checks' 13% of a core, and the merges' 17%, are the larger targets.
4. Each merge ends by mapping every run again, which was 11% of the merges' time with 10 million keys. One pass over the levels would do.
