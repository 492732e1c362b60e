# Ten minutes, and the peer

The number had only been timed for 30 s with 20 million keys, and this release had not run beside a peer. [The manual](../docs/reference/performance.md) has the results.
All machines were 32-core AMD EPYC virtual machines. "Waited" is the time for which their CPUs waited for the host. No answer was wrong in any run.

## Ten minutes at 600,000 reads/s

There was one run, of `9f3dcef1` with seed 2300723296097955, which waited 4 s. We raised the generator's heap from 12 to 20 GiB as a precaution, and kept its young generation. A script read every node thread's CPU time each second.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| The median second's read p99, ms | 7.3 | 7.2 | 7.2 | 6.9 | 6.6 | 6.8 | 6.7 | 6.7 | 6.4 | 6.6 |
| Its write p99 | 13 | 15 | 16 | 14 | 13 | 14 | 14 | 14 | 13 | 12 |
| All voters' compactions, % of a core, if at least 25 | | | | | | 40 | 48 | | 58 | |
| All listeners' merges, likewise | | | | | | | 26 | 26 | | 34 |
| Written to the one disk, MiB/s | 129 | 133 | 142 | 145 | 142 | 155 | 168 | 151 | 177 | 169 |

We feared that merges and compactions would spoil the later minutes, but those were no worse. Of the 560 seconds that neither held nor followed a burst, nine had a p99 over 10 ms.

| The worst seconds | Read p99, ms | What coincided |
|---|---|---|
| 0 | 223 | A full collection of 129 ms in the generator. Its next longest pause was 8 ms |
| 222 | 43 | Not known. Merges and compactions were light in that minute |
| 105, 285, 585, 225, 465 | 28, 23, 23, 17, 17 | Bursts. The other fifteen had 8 to 12 |

The script failed before it printed each bad second's threads, and the nodes' pauses were not captured. So neither second 222 nor the writes' p99.9 of 115 ms and longest gap of 360 ms is explained.

## `engines`

Both runs had 10 million keys, 30,000 reads/s and 30 s, and waited at most 1.2 s. No request failed. Times are in ms.

| | Read p50 | p99 | Slowest | The median calm second's p99 | The burst's p50 | Write p99 | A listener's cores |
|---|---|---|---|---|---|---|---|
| `9f3dcef1` | 8.8 | 146 | 281 | 44 | 36 | 10.5 | 0.42 to 0.51 |
| `6d1b077f`, with `--threads 8` | 9.0 | 89 | 161 | 43 | 39 | 12.2 | 0.51 to 0.54 |

Every second missed 10 ms. Stats were as slow as pages of 1,000, the listeners' cores were three quarters idle, and the generator used only 3 of its 16.
So reads share some queue, in the client, the generator or a connection. We guessed that the generator had too few threads, but eight left the median as it was. [The queue was in the client library](pages-in-the-client.md).

## The peer

The comparison waited 228 s in 519, in four spells. Ten seconds lost at most 13% of the processor time.
SOFAJRaft's p99 did not fall steadily with its rate: one run had 15 ms at 459,000 reads/s and 116 at 153,000, and another 14.5 at 680,000. So the ratio of 9.4 says more about its stalls than about our gain.
Against its best run here the ratio is 4.9. Our reads per CPU-second rose from [526,000](release-0.3.0-figures.md) to 750,000, while the peer's stayed near 285,000.

**Peak writes fell from 441,000 to 290,000, and the peer's only from 221,000 to 198,000.** Our first and third runs had slow commits at the smallest window, with a p50 of 6.8 and 5.7 ms against 4.3, so the host has a part in it.
But the second reached only 369,000, which is below all three earlier runs. A regression is likely. It has not been timed alternately with 0.3.0, or profiled.

## A listener with little memory

    testing/bench/ranges.py D 50000000 age own:120000 all:40000 --seconds 30 --warm-up 20 --setup-seconds 10

Ageing 100 million keys takes eleven minutes, so we used half as many. The host was crowded during the ageing, whose write p99 was 141 ms, and idle during both timed steps.

| | Read p50, ms | p99 | p99.9 | Slowest | CPU for a read, with applying | Reads that waited for the disk | Pages for a read | Disk for a key |
|---|---|---|---|---|---|---|---|---|
| Its own twentieth, 120,000 reads/s | 2.3 | 73 | 142 | 182 | 12 µs | 0.03% | 0.034 | 73 bytes |
| All keys, 40,000 reads/s | 2.2 | 11.1 | 33 | 69 | 34 µs | 48% | 0.69 | 78 bytes |

With all keys, 26 seconds of 30 held 10 ms, and the burst had 34. The first step's seconds were not kept. It took 1.5 of the two cores on average, so its burst probably did not fit.
The disk was measured as each step ended, and may include merges under way and files that await deletion.

## Over S3

`s3.sh number direct` ran on other cores during that ageing, with steps of 20 s and three rounds. The machine waited 723 s meanwhile, so these are no verdicts.
With 31% of the processor time taken, the first step of 15,000 reads/s got 10,600 at a p99 of 5.9 s, and the writes reached half their rate. With 10 to 12% taken, a HeadObject cost 61 µs against nginx's 33, which is 1.86 times.
