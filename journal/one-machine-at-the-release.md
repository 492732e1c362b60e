# One machine at the release

The manual's figures for one machine came from several builds, and many from busy machines, so nobody could say which floors 0.4.0 meets. We therefore measured one commit, `9455ea54`,
in turns with 0.3.0 (`703025db`) and [the baseline](baseline.md) (`eac27f8c`). No answer was wrong. Later fixes, among them `da6df224` to a listener's disk reads, were not timed.

`testing/bench/tables.py` ran every part, on three fresh 32-core AMD EPYC virtual machines with 128 GiB. *Stolen* is the share of processor time that the host gave to other tenants. Every run is below, and times are in ms unless marked.

## The floors

Ratios are of medians of three runs.

| Table | Figure | Floor | At `9455ea54` | Verdict |
|---|---|---|---|---|
| A | Reads/s within 10 ms, against the peer's within 12 | 4 | 3.9 | **Missed** |
| A | Reads per replica CPU-second | 2.5 | 2.05 | **Missed** |
| A | Peak writes/s | 2 | 2.1 | Met |
| A | Gap when the leader is killed | 0.1 | 0.07 | Met |
| B | The number | 600,000 | p99 of 6.2 ms for ten minutes | Met. Two short runs of three missed, on a crowded host |
| B | Request loops' CPU for a read, against 0.3.0 | 0.5 | 0.53 | **Missed** |
| B | The same for `engines` | 0.5 | 0.36, at 8,000 reads/s | Met |
| B | The same for `flat`; for `long-keys` | 0.8 | 0.58; 0.60, at 50,000 reads/s | Met |
| B | Following 20,000 writes/s | 0.5 | 0.73 | **Missed** |
| B | The Java client's CPU | 0.65 | 1.09 for typed calls; 0.89 in the generator | **Missed** |
| B | A surge: answers; recovery | 0.8; 2 s | Both attempts broke off | Not measured |
| B | Ledgerview's lag p99 | 60 ms | 73 | **Missed** |
| E | The most keys | 1 billion | | Not measured |
| E | A listener's number for its own keys; for all keys | 120,000; 40,000 | | Not measured |
| E | Twenty listeners: disk pages; the busiest | 0.05; 1.5 | | Not measured |
| E | An empty listener fills | 250 MB/s | 424 | Met |
| E | Loading an inventory; a backup | 1; 3 million keys/s | | Not measured |
| E | A listener's disk for a key | 65 bytes | | Not measured |
| S | A HeadObject against nginx | 1.5 | 1.87 | **Missed** |
| S | The same against Garage | 0.5 | | Not measured |
| S | A HeadObject through the proxy, against 0.3.0 | 0.5 | 0.57 | **Missed** |
| S | A list of 20; a page of 1,000 | 0.5 | 1.22; 0.73 | **Both missed** |
| S | The number behind the proxy | 25,000 | p99 of 13.8 ms at that rate | **Missed** |
| S | Storms of connections | No error | | Not measured |
| J | Spark plans a table | 2.5 | 3.2 | Met |
| J | `du` in partitions; in one folder | 25 | 190; 157 | Met |
| J | A glob | 15 | 65 | Met |
| K | 8,000 clients start; clients that listeners hold | No failure; 50,000 | [On separate machines](twenty-listeners-at-the-release.md) | Met; met only at a read in 10 s from each |
| K | Connections at the leader | 1 in 100 | | Not measured |
| K | 500 followers: lag; cores | 0.2 s; 0.2 | | Not measured |
| K | A new JVM's first stat, against 0.3.0 | 0.7 | 0.68 | Met |

## The number and `engines`

These ran on the first machine, without TLS, for 30 s a rate. The mix had 20 million keys and `--log-retention 512MiB`, and each build had its own generator with a heap of 12 GiB.
Each cluster was restarted on its own folder, except that the first run of 0.4.0 followed its load. `engines` had 10 million keys, and returned 4.8 to 4.9 million entries/s. No request failed.

| Build, round | Stolen | Reads/s | p50 | p99 | p99.9 | Slowest | Write p99 | Lag p99 | Cores: busiest listener; generator | Limits |
|---|---|---|---|---|---|---|---|---|---|---|
| Baseline, 1 | 0.2% | 50,000 | 1.8 | 10.3 | 27 | 61 | 10.0 | 104 | 1.16; 0.91 | Missed |
| 2 | 0.3% | 50,000 | 2.2 | 19.3 | 58 | 92 | 14.1 | 167 | 1.39; 0.98 | Missed |
| 3 | 0.3% | 50,000 | 2.1 | 20.7 | 73 | 122 | 14.8 | 157 | 1.27; 1.02 | Missed |
| 0.3.0, 1 | 3.3% | 300,000 | 4.7 | 96.3 | 175 | 241 | 32.3 | 238 | 1.46; 3.67 | Missed |
| | | 200,000 | 2.6 | 6.3 | 9.7 | 27 | 12.2 | 104 | 1.03; 2.17 | Held |
| 2 | 0.5% | 300,000 | 2.8 | 11.9 | 23 | 37 | 11.5 | 92 | 1.23; 3.14 | Missed |
| | | 200,000 | 2.7 | 7.4 | 11 | 19 | 14.2 | 94 | 1.11; 2.29 | Held |
| 3 | 0.6% | 300,000 | 3.2 | 84.5 | 182 | 249 | 14.8 | 234 | 1.44; 3.32 | Missed |
| | | 200,000 | 2.8 | 8.8 | 13 | 22 | 14.3 | 96 | 1.15; 2.32 | Held |
| 0.4.0, 1 | 2.6% | 600,000 | 2.8 | 19.2 | 41 | 76 | 29.4 | 117 | 1.07; 4.71 | Missed |
| | | 400,000 | 2.3 | 6.5 | 45 | 74 | 17.4 | 74 | 0.79; 3.31 | Held |
| 2 | 2.2% | 600,000 | 2.5 | 10.8 | 17 | 26 | 20.5 | 77 | 1.07; 4.49 | Missed |
| | | 400,000 | 2.2 | 5.7 | 14 | 50 | 15.8 | 73 | 0.84; 3.25 | Held |
| 3 | 0.0% | 600,000 | 2.1 | 6.2 | 34 | 61 | 13.3 | 72 | 0.94; 4.25 | Held |
| | | 800,000 | 2.2 | 14.7 | 39 | 81 | 13.5 | 73 | 1.13; 5.70 | Missed |
| `engines`, 1 | 0.6% | 30,000 | 2.8 | 11.5 | 17 | 22 | 10.8 | 33 | 0.68; 2.83 | Missed |
| 2, `--threads 14` | 0.2% | 30,000 | 2.6 | 6.0 | 8.5 | 15 | 9.1 | 32 | 0.65; 3.34 | Held |
| 3, `--threads 14` | 0.0% | 30,000 | 2.5 | 5.6 | 8.1 | 16 | 9.0 | 32 | 0.64; 3.27 | Held |

For the last two runs we added `--threads 14` to the script's `engines` part, since [five I/O threads saturate](pages-in-the-client.md) in the burst. The run with five also had the most stolen time, so these three do not separate the two causes.

The ten minutes ran once, on the second machine, with 50 million keys, default settings, a generator's heap of 20 GiB and the seed 3223231796817478. Nothing was stolen.

| At 600,000 reads/s | p50 | p99 | p99.9 | Slowest |
|---|---|---|---|---|
| Stats | 2.29 | 6.21 | 11.26 | 48.64 |
| Small lists | 2.30 | 6.24 | 11.26 | 48.64 |
| Pages of 1,000 | 2.77 | 6.78 | 11.84 | 47.62 |
| Writes | 6.18 | 15.87 | 23.94 | 57.60 |
| Ledgerview's lag | 21.12 | 73.22 | 126.46 | 261.12 |

All 384,404,072 answers were right, none failed, and Ledgerview's totals were exact. The busiest listener used 1.06 cores, and the generator 4.64.
Seven seconds had a read p99 over 10 ms. The worst had 30.6 (second 0), 19.6 (495), 18.3 (15), 17.7 (345) and 12.5 (135).

## Processor time

Seven one-voter clusters with TLS ran at once on the second machine. They had separate cores but shared a disk and caches, so only processor time counts. Each had 4 million keys, or 1 million for `long-keys`.
The generator of 0.4.0 drove both builds unless a row says otherwise. **The second run of 0.3.0 was crowded,** with 5.4 to 5.9% stolen. The others had at most 0.2%.

| | Reads/s; writes/s | 0.3.0 | 0.4.0 | Ratio |
|---|---|---|---|---|
| Request loops, µs a read: the mix | 100,000; 20,000 | 7.01, 8.11, 7.31 | 3.73, 3.95, 3.87 | 0.53 |
| The mix, from each build's own generator | 100,000; 20,000 | 7.05, 7.88, 7.29 | 3.75, 3.84, 3.80 | 0.52 |
| `engines` | 8,000; 2,000 | 79.8, 98.3, 83.8 | 33.0, 30.2, 30.4 | 0.36 |
| `flat` | 100,000; 2,000 | 6.54, 7.46, 6.75 | 3.89, 4.00, 3.92 | 0.58 |
| `long-keys` | 50,000; 2,000 | 10.46, 12.73, 10.78 | 6.32, 6.50, 6.50 | 0.60 |
| Following, % of a core | 20,000; 20,000 | 12.9, 24.6, 22.0 | 18.1, 15.8, 16.1 | 0.73 |
| The client's typed call, µs | 100,000 | 2.82, 3.60, 2.71 | 2.82, 3.27, 3.07 | 1.09 |
| I/O threads of each build's own generator, µs a read | 100,000; 20,000 | 7.03, 8.23, 7.37 | 6.39, 6.95, 6.57 | 0.89 |
| A new JVM's first stat, median of seven, ms | | 1,164, 1,499, 1,380 | 737, 947, 936 | 0.68 |

*Following* is all of a one-core listener but its request loops and compiler, for 25 s. Its small store understates merges. The ranges overlap: 0.4.0 cost more in the first round, which followed the load, and less after each restart.
Neither figure for the client is the profile that gave the target's 6.6 µs, and the I/O threads also run the generator's checks. Typed calls show no gain.

## Beside SOFAJRaft

These ran on the second machine with steps of 3 s, where the default is 5. Nothing was stolen, no answer was wrong or stale, and we had no election under load.

| | 0.4.0 | SOFAJRaft with batching | 0.3.0 |
|---|---|---|---|
| Reads/s within 10 ms | 2,193k, 2,484k, 2,284k | 137k, 429k, 583k | |
| Reads/s within 12 ms | The same | 615k, 429k, 583k | |
| Peak reads/s | 2,660k, 2,762k, 2,771k | 1,369k, 1,907k, 1,945k | |
| Reads per CPU-second | 793k, 703k, 725k | 251k, 353k, 356k | |
| Peak writes/s | 356k, 420k, 434k | 204k, 188k, 198k | 362k, 399k, 422k |
| Gap in writes | 103, 77, 88 | 1,247, 1,380, 1,189 | |
| Gap in reads | 85, 60, 71 | 1,244, 1,388, 1,192 | |

[The earlier ratios](ten-minutes-and-the-peer.md) of 9.4 for reads and 2.6 for CPU came from a crowded host. Our own read figures have hardly moved since, but the peer did better here, and both floors are missed.

## S3, jobs and filling

These ran on the third machine, with nothing stolen. The S3 costs, the jobs and the preparation of the store for `ranges` ran at once, on separate cores. That preparation checked 10,350,429 answers, at 31,000 writes/s with a p99 of 117.

| A listener's µs, in rounds of 6 s | 0.3.0 | 0.4.0 | nginx |
|---|---|---|---|
| HeadObject, direct | 53.1, 47.9, 50.3 | 60.1, 50.8, 51.3 | 27.4, 27.2, 27.8 |
| HeadObject through the proxy | 65.5, 65.2, 63.6 | 37.9, 37.1, 37.1 | |
| List of 20 through the proxy | 96.6, 94.6, 96.3 | 115.9, 117.3, 124.1 | |
| Page of 1,000 through the proxy | 1,162, 1,078, 1,067 | 845, 791, 789 | |

**A list of 20 cost more than in 0.3.0 in every round,** and a direct HeadObject no less. [Earlier builds on busy machines](s3-path.md) had shown gains in both. We have not looked for the cause.

One run of 20 s behind the proxy answered 25,003 reads/s with a p50 of 2.4, a p99 of 13.8, a slowest of 34 and no error. Its 20,000 writes/s, in requests of 20, had a p50 of 3.9 and a p99 of 104. No lower rate was tried.

| Seconds: median (range); first turn | Stock S3A | The connector |
|---|---|---|
| Plan | 22.8 (19.7 to 23.5); 36.2 | 7.11 (6.16 to 7.24); 9.09 |
| `du` in partitions | 16.1 (15.3 to 16.4); 14.4 | 0.084 (0.082 to 0.130); 0.181 |
| `du` in one folder | 13.6 (13.1 to 13.8); 13.8 | 0.087 (0.075 to 0.206); 0.104 |
| Glob | 13.4 (13.3 to 14.4); 15.0 | 0.206 (0.198 to 0.251); 0.305 |

A TCP handshake took 1.26 ms in those runs.

An empty listener copied 1,054 MB, or 20 million keys, at 499, 389 and 424 MB/s, and was ready in 5.2, 5.8 and 5.7 s. Meanwhile 20,000 reads/s beside 20,000 writes/s had a p99 of 5.6.

## What failed

The surge itself was never timed. `surge.py` first searches for a listener's peak, and we misjudged that search twice.

| Attempt | Offered | Answered | The listener's cores | End |
|---|---|---|---|---|
| First | 400,000 | 345,561 | 0.94 | The script took this for a rate above the peak, and stopped |
| Second | 225,000 | 224,855 | 0.91 | |
| | 337,500 | 323,392 | 0.88 | |
| | 506,250 | 506,150 | 1.26 | |
| | 759,375 | 702,241 | 1.43 | |
| | 1,139,062 | 795,946 | 1.87 | Our limit of 270 s then cut the surge short |

We believed the first attempt and started lower, but the peak was twice as high, so the search took five steps. Nothing was stolen in either attempt.
We do not know why some steps fell 4 to 14% short while the listener had idle time. The script counts only the listener's answers, so reads that went to voters would explain it.

The second attempt used the time that was meant for `bulk`, `ranges` and `followers`, which did not run. Next time, pass `--peak 800000` to `surge.py`.
