# Pages in the client

## The problem

[At 30,000 reads/s of `engines`](ten-minutes-and-the-peer.md#engines), stats had a p50 of 9 ms and a p99 of 89 to 295, while the listeners and the generator were mostly idle.

## The cause

It was in the client library. A profile of the generator, at 4,000 reads/s, put over half of the reading I/O thread's time in decoding and checking listings.
A read of this workload has 160 entries on average and costs the generator about 90 µs, against 7 for the mix.

`IoThreads` gave a calling thread's reads to one I/O thread, 256 in a row. That is about 1 ms of that thread's work in the mix, and over 20 ms here.
Each of the three sending threads kept one I/O thread nearly full, so two that met on one overloaded it while others idled. The turn also doubled if the thread had calls waiting, which is when it is behind.
More I/O threads could not help, since a sender used one at a time.

We reached this from the code and the profile, and the fix confirmed it. We did not time a stat from a separate client.

## The changes

| Change | Without | With |
|---|---|---|
| A turn ends at 64 KiB of expected replies, and the next goes to the I/O thread with the fewest calls (`ReadTurn`) | Stats' p50 9.5 ms, p99 295 | 2.8, 15 |
| The generator finds a listed task file by its number, where it searched the folder's list | The generator used 2.76 cores | 2.83, with the smaller packets of the first change. No gain shows |
| A blocking `list` decodes its page on the caller's thread | 166 µs of the I/O thread for a page; 5,600 pages/s; a stat's p50 5.7 ms, p99 9.5 | 27 µs; 12,800 pages/s; 2.1, 7.5 |

The first two were timed only together, as were the two halves of the first. The generator's calls are asynchronous, so the third does not affect it.
For the third, 32 threads of one default client asked for pages of 1,000 without pause, and another timed stats for 4 s. That was one run each, on four cores of a busy machine that also ran the cluster.

**The cost** is smaller packets. A listener used 0.68 cores against 0.57, though its host was more crowded.

## Every run

    testing/bench/pinned.sh D '--keys 10000000 --workload engines --writes 20000 --reads 30000 --warm-up 15 --seconds 20'

"Before" is `614e426e`. The machines had 32 AMD EPYC cores, and "waited" is the time for which their CPUs waited for the host. No answer was wrong.

| | Reads/s | I/O threads | Stats' p50, ms | p99 | A listener's cores | Waited, s | |
|---|---|---|---|---|---|---|---|
| Before | 30,000 | 5 | 9.5 | 295 | 0.57 | 0.4 | |
| After | 30,000 | 5 | 2.8 | 15 | 0.68 | 644, with the next two | Seventeen seconds of twenty held 10 ms. The first had 58, and the burst 20 |
| After | 30,000 | 12 | 13 | 422 | 0.90 | | Seven seconds had 5.1 to 5.7 ms. Then everything slowed, and the writes' p99 was 319 |
| After | 60,000 | 14 | 129 | 1,139 | 1.14 | | The writes' p50 was 73 ms, so this is no verdict |
| The mix, before | 600,000 | default | 99 | 745 | 1.32 | 617 | No verdict |
| The mix, after | 600,000 | default | 2.5 | 9.4 | 1.00 | 79 | |

A second machine ran `269cb7a9` against `1338d709`. Its host was crowded too, so **the change has no verdict from an idle machine.** `flat` was not run.

| | Reads/s | Stats' p50, ms | p99 | A listener's cores | The generator's | Waited, s |
|---|---|---|---|---|---|---|
| `engines` for 30 s, after, 5 I/O threads | 30,000 | 4.0 | 67 | 0.67 | 3.19 | 223, with the next |
| The same with 14 | 50,000 | 4.6 | 18 | 1.01 | 5.35 | |
| The mix on 2 million keys for 10 s, before | 600,000 | 3.2 | 31 | 1.06 | 4.35 | 31 |
| After | 600,000 | 3.4 | 15 | 1.06 | 4.63 | 49 |
| `long-keys` on 300,000 keys for 8 s, with 3,000 writes/s, before | 150,000 | 5.3 | 16 | 0.82 | 1.84 | 30 |
| After | 150,000 | 3.3 | 9.6 | 0.86 | 2.02 | 7 |

The generator took 6% more CPU for the mix here, 1% more on the first machine, and 10% more for `long-keys`. Each is one pair of runs.

## The next bottleneck

With five I/O threads the burst's second had a p99 of 88 ms, and with fourteen 15 ms, at a higher rate. The generator needs about six cores in a burst, so its default is too few for this workload.
We left that default, since the weights behind it also choose the mix's threads.

A listener's request loops spent 41% of their samples in the store, 15% in sending and 12% in `epoll`, at 8,000 reads/s. No Java method had over 4%.
Three two-core listeners should be full near 100,000 reads/s, by extrapolation.

## Wrong guesses

- We suspected a window or budget in the client or the listener. None was changed.
- We then suspected the generator's quadratic search. Its history was about a tenth of the I/O thread's samples.

## Not built

- Weighing a read by its `maxKeys`. A listing of a folder of twenty also asks for 1,000, so the mix's turns would shrink to about 40 reads.
- Decoding asynchronous calls' pages on other threads. Their futures are documented to complete on the I/O threads. One such thread decodes about 6,000 pages a second, and a stat waits for the pages ahead of it.
