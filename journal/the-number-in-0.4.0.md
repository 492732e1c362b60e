# The main job on an idle machine, beside 0.3.0

The [batches](batched-reads.md), [grouped runs](grouped-runs.md), [tick](tick.md) and [cheaper generator](client-cost.md) were each timed by CPU on a busy machine. This entry has their latency together. [The work on bursts](bursts.md) followed it.

## Beside 0.3.0

`703025db` and `a8f2d706` ran alternately, three times each, and each with its own generator. [The entry on bursts](bursts.md#result) has the method. No request failed, and no answer was wrong.

| Reads/s | Stat p99, ms: 0.3.0 | Now | The doubled second's p99: 0.3.0 | Now | A listener's cores: 0.3.0 | Now |
|---|---|---|---|---|---|---|
| 200,000 | 6.7, 6.3, 7.7 | | 10, 10, 15 | | 0.96 to 1.12 | |
| 300,000 | 9.7, 12.1, 9.3 | 5.6, 5.4, 6.0 | 21, 24, 15 | 10, 6, 7 | 1.19 to 1.31 | 0.71 to 0.78 |
| 400,000 | 119, 137, 163 | 7.3, 61, 6.4 | 221, 251, 274 | 18, 84, 10 | 0.98 to 1.48 | 0.84 to 1.05 |
| 600,000 | | 45, 52, 133 | | 104, 84, 191 | | 1.14 to 1.35 |

So the number went from 300,000 to 400,000, each in two runs of three. At 300,000 the write p99 rose from 11.1, 11.8 and 11.2 ms to 13.4, 13.5 and 14.6.
We have not found the cause. [Ledgerview now writes more](ledgerview-lag.md) to the disk that it shares with the voters here.

## An earlier build

`f35802d6` ran alone on another such machine, for 18 s at each rate. It did not yet send a batch's replies at once, and its tick began at a lower load.

| Reads/s | Read p50, ms | Stat p99 | A listener's cores |
|---|---|---|---|
| 300,000 | 3.5, 3.3, 3.2 | 9.3, 8.5, 7.6 | 0.83 to 0.98 |
| 600,000 | 4.4, 4.1, 4.6 | 134, 16, 76 | 0.86 to 1.07 |
| 900,000 | 5.6, 5.2, 6.2 | 214, 244, 114 | 1.19 to 1.40 |

We concluded that the processor was no longer the limit, and spent some of it on a lower median. That may have been a wrong guess: the later build takes about a third more at 600,000, and the doubled second decides the number.

## What is busy in the doubled second

Six runs of `c6b04b00` at 600,000 reads/s sampled every thread. The host was crowded: its virtual CPUs waited 175 and 273 s in the first two runs. In the first, the generator's heap filled and 5.7 million requests failed, and
the second had a p99 of 524 ms. No answer was wrong. The other four are below, and are leads rather than verdicts. A thread's figures are the percent of the time that it ran, and that it waited for a core.

| | Wait for the host, s | The doubled second's p99 | Busiest sender | Request loop | A listener's `core` | Its compiler |
|---|---|---|---|---|---|---|
| Defaults | 52 | 251 | 92, 0 | 63, 27 | 25, 22 | 35, 37 |
| Ten I/O threads and five senders in the generator | 6 | 21 | 65, 0 | 75, 11 | 39, 38 | 7, 9 |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 27 | 76 | 64, 0 | 76, 8 | 36, 32 | 18, 18 |
| The same | 1 | 98 | 77, 0 | 85, 13 | 36, 36 | Under 6 |

So at 1,200,000 reads/s the listeners' two cores are full after all. Two request loops take about 80% each and `core` takes 36%, and `core` waits for a processor as long as it runs, which delays every check.
Forbidding the compiler's traps did not cure it. To try next: a cheaper `core` in bursts, with a tick that starts at once, then the store's share of a read, and more senders in the generator.
