# The figures of release 0.4.0

These include the comparisons with 0.3.0 and the runs of earlier builds, which [the manual](../docs/reference/performance.md) leaves out.

A **floor** is what Tessellate needs, and a **goal** is what we aim for. Unless a section says otherwise, the load is [the mix](../docs/operations/benchmarking.md#the-mix) with 20,000 writes/s,
every read is linearizable and checked, and the settings are the defaults. No answer was wrong in any run.

"This release" on this page is 0.4.0. The proxy now passes each read through HAProxy twice, and its throughput and processor time have not been measured again.
Figures for one machine are of `9455ea54` on 32-core AMD EPYC virtual machines, unless they are marked as from an earlier build. `testing/bench/tables.py FOLDER PART` measures them, and each section names its parts.
[The journal](one-machine-at-the-release.md) has every run. Nothing has been run at two billion keys. This release has not been run on more than 500 machines.
The journal has [the figures of earlier releases](release-0.3.0-figures.md), which include 300 million keys, 300 nodes and failovers.

## Data in memory, on one machine

Five voters, three two-core listeners and Ledgerview ran with 50 million keys on an idle machine, without TLS or `train` (`long:600000`).
**The p99 stayed within 10 ms at 600,000 reads/s, which is the floor,** in one run of ten minutes. None of its 384 million requests failed, and Ledgerview's totals were exact.
The busiest listener used 1.1 cores, and reads returned 2.5 million entries a second.

| Times in ms | p50 | p99 | p99.9 | Slowest | Limit for the p99 |
|---|---|---|---|---|---|
| Stats | 2.3 | 6.2 | 11 | 49 | 10: met |
| Small lists | 2.3 | 6.2 | 11 | 49 | 10: met |
| Pages of 1,000 | 2.8 | 6.8 | 12 | 48 | 50: met |
| Writes | 6.2 | 16 | 24 | 58 | 25: met |
| Ledgerview's lag on SQLite | 21 | 73 | 126 | 261 | 1,000: met. The floor of 60 is **missed** |

Runs of 30 s with 20 million keys and `--log-retention 512MiB` took turns with 0.3.0 (`number:RATE`). The `engines` workload had 10 million keys, and returned 4.9 million entries a second (`engines:30000`).
An asterisk marks a run in which other tenants took 2 to 3% of the processor time.

| | Reads/s | Read p99 of each run, ms | Within 10 ms |
|---|---|---|---|
| 0.3.0 | 200,000 | 6.3\*, 7.4, 8.8 | Yes |
| | 300,000 | 96\*, 12, 85 | No |
| This release | 400,000 | 6.5\*, 5.7\* | Yes |
| | 600,000 | 19\*, 10.8\*, 6.2 | **Only on the idle host** |
| | 800,000 | 15 | No, so the goal of 1,000,000 is missed |
| `engines`, with the generator's five I/O threads | 30,000 | 11.5 | **No** |
| `engines`, with `bench --threads 14` | 30,000 | 6.0, 5.6 | Yes |

The floors for a surge were [not measured](one-machine-at-the-release.md#what-failed) with this build.

## Processor time

These are medians of three runs with TLS and up to 4 million keys, in turns with 0.3.0 (`costs`).

| | 0.3.0 | This release | Ratio | Floor |
|---|---|---|---|---|
| A listener's request loops, for a read of the mix at 100,000 a second | 7.3 µs | 3.9 µs | 0.53 | 0.5: **missed** |
| The same for `engines`, at 8,000 | 84 µs | 30 µs | 0.36 | 0.5: met |
| The same for `flat`, at 100,000 | 6.8 µs | 3.9 µs | 0.58 | 0.8: met |
| The same for `long-keys`, at 50,000 | 10.8 µs | 6.5 µs | 0.60 | 0.8: met |
| Share of a one-core listener that following 20,000 writes/s takes | 22% | 16% | 0.73, but the runs overlap | 0.5: **missed** |
| The Java client, for a call | 2.8 µs | 3.1 µs | 1.09, but the runs overlap | 0.65: **missed** |

## Beside another Raft system

[The comparison](../testing/comparison/README.md) ran this release alternately with the fastest peer that we found: SOFAJRaft 1.4.1, with batching added and all data in memory. Both hold 200,000 keys.
The machine was idle, and each step took 3 s (`peer`).

| | quarry-meta | SOFAJRaft | Ratio of medians | Floor; goal |
|---|---|---|---|---|
| Reads/s at p99 ≤ 10 ms (the peer: ≤ 12 ms) | 2,193k, 2,484k, 2,284k | 615k, 429k, 583k | 3.9 | 4, **missed**; 6 |
| Peak reads/s | 2,660k, 2,762k, 2,771k | 1,369k, 1,907k, 1,945k | 1.4 | |
| Reads per replica CPU-second | 793k, 703k, 725k | 251k, 353k, 356k | 2.05 | 2.5, **missed**; 4 |
| Peak writes/s, where 0.3.0 had 362k, 399k, 422k | 356k, 420k, 434k | 204k, 188k, 198k | 2.1 | 2, met; 3 |
| Gap in writes when the leader is killed, ms | 103, 77, 88 | 1,247, 1,380, 1,189 | 0.07 | 0.1, met; 0.05 |

## Separate machines

Five eight-core voters and twenty two-core listeners ran about 2 ms apart, with 50 to 62 million keys, and Ledgerview on two cores of its own. The build was `9455ea54`, with TLS and `train`, and
[`machines.py`](../docs/operations/benchmarking.md#from-many-machines) drove four to eight generators. The virtual machines send their traffic through tunnels on their own cores, and their speeds vary.
The targets are therefore ratios to a bare TCP program that makes a read's two round trips during each run.

| Times in ms | Measured | The bare program | Ratio | Floor |
|---|---|---|---|---|
| Read p50 at 400,000 reads/s, in three runs of 60 s | 5.4; 6.1; 6.5 | 3.7; 3.7; 4.1 | 1.5; 1.6; 1.6 | 1.75: met |
| Read p99 in those runs | 16.5; 23.4; 23.6 | 15.7; 13.7; 17.2 | 1.05; 1.7; 1.4 | 2: met |
| A lone blocking caller's p50, in the third | 5.0 | 4.1 | 1.2 | 1.5: met |
| Read p99 at 1,500,000 reads/s, for ten minutes | 75 | 16.6 | 4.5, where an earlier build had 3.4 | 3: **missed** |
| Read p99 of `engines` on 5 million of the keys, at 50,000 reads/s for 30 s; at 100,000 for 20 s | 18.4; 22.1 | 11.0; 11.9 | 1.7; 1.9 | |

The ten minutes had a p50 of 10.1 ms, a p99.9 of 188 and a slowest read of 672. The write p99 was 15 to 30 ms in the short runs, and 44 in the long one.
Four of the six are within the limit of 25 only with the targets' allowance, which is twice the bare p99's excess over 6 ms. No request failed in these runs, or in the first three rows below.

| Fault, at 400,000 reads/s | Measured | Floor |
|---|---|---|
| Slowest request when the leader is killed; paused; cut off, twice each | 0.36; 0.73; 0.58 s. All were writes, and reads took at most 0.45 s | 0.6 s: **missed** in one pause |
| A rolling restart of every node: the worst second's read p99 | 38 ms, or 2.2 times a calm second's | No failed call, and three times: met |
| Slowest request when one of three zones, with the leader, is killed; cut off. The clients named no zone | 0.38; 3.8 s | No failed read: met |
| Reads that fail when all listeners are killed, and started 10 s later | 2.3 million, because the followers answer only about 270,000 a second. At 150,000 reads/s, none. Ledgerview's lag p99 was 2.0 and 4.8 s | |

[The journal](twenty-listeners-at-the-release.md) has every run.

## 500 machines

The targets are for 1,000 machines, but **only 500 could be had.** Five eight-core voters held 50 to 56 million keys for 450 one-core listeners with 4 GiB, and for 14 four-core listeners with `--max-children 24`.
Thirty generators sent the load, with Ledgerview following. The build was `f710bc31`, with TLS, `train` and `--log-retention 512MiB`. Most runs were timed for 30 s.
The bare program's p99 was 19 to 61 ms, and no limit below makes allowance for it.

| | Measured | Floor |
|---|---|---|
| Read p99 at 3,000,000 reads/s, in two runs | 166 and 147 ms | 100 ms: **missed** |
| The same with this release's client, whose slow reads [share packets](tuned-thresholds.md) | 108 and 80 ms | **Met in one run of two** |
| The same with `--max-listeners 23`, which turns off [routing by key range](../docs/operations/routing.md) | 63 and 72 ms | Met. Clients now choose for themselves, which has been run only with [twenty listeners](twenty-listeners.md#small-listeners) |
| Read p99 without routing, at 5, 7 and 10 million reads/s | 182, 251 and 688 ms | The goal of 40 ms at 10 million is missed |
| The leader's bytes, CPU and write p99 at 100,000 reads/s, against those with twenty listeners | 1.02, 1.21 and 1.48 times | 1.5: met |
| Write p99 at 3,000,000 reads/s | 31 to 119 ms | 25 ms: **missed** |
| 430 empty listeners start at once, under writes: time until the last serves | 163 s | 240 s: met |
| Slowest request when a tenth of the listeners die, relays included, at 3,000,000 reads/s | 0.8 s | 2 s: met |
| The same when another tenth pause; when the leader then dies; when all come back and the rate doubles | 1.3; 0.8; 2.1 s | |
| Ledgerview's lag p99 in that run | 1.5 s | 1 s: **missed** |
| Twenty one-core listeners alone: read p99 at 400,000 reads/s from three generators | 160 ms, and 96 with this release's client | 35 ms: **missed** |

Thirty generators swamped those twenty listeners with only 100,000 reads/s: the p99 was 4.8 s, and 112 reads timed out. No request failed in any other run.
Ledgerview's totals were exact after every run, and a history that was recorded on 29 nodes during the faults passed its checks. [The journal](thousand-nodes.md) has every run.

## Data that does not fit in memory

The table has single runs of **earlier builds**, for 14 to 30 s with `ranges.py`, without TLS. Each listener's pool held a tenth of its store. [The journal](routing-by-key-range.md#at-a-fiftieth-of-the-size) has the method.
The rows for one listener are from [`6d1b077f` with 50 million keys on an idle machine](ten-minutes-and-the-peer.md#a-listener-with-little-memory). The others had 40 million keys and four cores of a busy machine.

| | Measured | Floor |
|---|---|---|
| Twenty listeners at 5,000 reads/s: disk pages that a read waits for | 0.013; 0.017 with a hot table | |
| Pages that each listener's merges read, for each write | 0.25 to 0.30 | |
| Both together, calculated for 120,000 reads/s on each listener and 20,000 writes/s | 0.05 to 0.06, and more at lower rates | 0.05: **missed** |
| The busiest of the twenty against the mean, when one table takes 30% | 2.1 | 1.5: **missed** |
| A two-core listener that gets reads of its own twentieth | 120,000 reads/s had a p99 of 73 ms, and took 1.5 cores and 0.03 pages each | 120,000 within 10 ms: **missed** |
| The same with reads of all keys | 40,000 reads/s had a p99 of 11 ms, or 13 for small lists, and took 1.4 cores and 0.69 pages each | 40,000 within 10 ms: **missed** |
| A listener's disk for a key, without its log | 52 bytes when loaded, and 58 after 10 million writes; but 73 and 78 just after those two runs | 65: **not met reliably** |

With this build, an empty listener copied 20 million keys from another at 499, 389 and 424 MB/s, with TLS and 20,000 reads/s (`fill`). That meets the floor of 250.

## Loading and large stores

These are single runs of **earlier builds** on four cores of a busy machine, each of which built a voter's and a listener's store. [The journal](bulk-load.md) has the method and the worse runs.

| Source | Keys | Keys/s | CPU-seconds for a million keys | Keys/s on 16 cores: calculated; floor |
|---|---|---|---|---|
| `load`, from an inventory in no order | 8 million | 0.35 million | 10.2 | 1.5 million; 1 million |
| `restore` | 10 million | 1.2 million | 2.7 | 6 million; 3 million |
| `bench create` | 500 million | 2.5 million | 1.4 | |

With those 500 million keys, the voter's store in memory and the listener's on disk, 10,000 reads/s had a p99 of 8.6 ms for 60 s, without TLS. The floor is a billion keys.
A killed listener was ready after 8.5 s. Ledgerview built its totals in 382 s, and a backup began at 630,000 rows/s.

## Many clients

The first two rows are from single runs of `testing/bench/Crowd.java` against [the separate machines](#separate-machines), from 25 eight-core generators. The others are single runs at a small scale, with TLS, in which all nodes and clients shared four cores of a busy machine. [The journal](many-clients.md) has their method.

| | Measured | Floor |
|---|---|---|
| First stats that fail when 8,000 clients start within a second, just after the voters restarted | None. The median took 1.6 s, and the slowest 6.1. The write p99 rose to 76 ms | None: met |
| Clients that twenty listeners hold | 50,000 that each read every 10 s, with no failure and a p99 of 36 ms. When each read every second, the listeners' and generators' machines were overloaded from about 21,000 clients, and 6% of reads failed | 50,000: met only at the lower rate |
| Readers' connections at the leader, once its seed connections have been idle for 30 s | None of 900 | Under 1 in 100: met |
| 500 followers of quiet buckets, at 10,000 other writes/s: Ledgerview's worst lag | 0.17 s | 0.2 s: met |
| The listeners' extra cores for those followers | 0.55 to 0.9 | 0.2: **missed** |
| A new JVM's first stat on two cores, against 0.3.0 | 0.68, or 936 ms against 1,380, [at `9455ea54`](one-machine-at-the-release.md) | 0.7: met |

## Over S3

These are a listener's processor times for signed requests over TLS, as medians of three rounds in turns with 0.3.0 and nginx (`s3-cpu`).

| | 0.3.0 | This release | Ratio | Floor |
|---|---|---|---|---|
| A direct HeadObject, where an empty reply costs nginx 27 µs | 50 µs | 51 µs | 1.87 to nginx | 1.5: **missed** |
| A HeadObject through the proxy | 65 µs | 37 µs | 0.57 | 0.5: **missed** |
| A list of 20 through the proxy | 96 µs | 117 µs | **1.22, which is worse** | 0.5: **missed** |
| A page of 1,000 through the proxy | 1,078 µs | 791 µs | 0.73 | 0.5: **missed** |

One two-core listener behind the proxy **misses** the floor of 25,000 reads/s within 10 ms. Its p99 was 13.8 ms, in one run of 20 s, and the write p99 was 104 (`s3-number:25000`).
With [an earlier build](s3-path.md), a HeadObject cost 0.41 of what it costs Garage 2.2, where the floor is 0.5.

## Analytics jobs

`testing/spark/benchmark` compares [the Hadoop connector](../docs/guides/hadoop.md) with stock S3A through the proxy (`jobs`). These are medians of three turns after a first, with round trips of 1.3 ms. Every floor is met.

| | Stock S3A | The connector | Times faster | Floor; goal |
|---|---|---|---|---|
| Spark plans a table of a million files | 22.8 s | 7.1 s | 3.2 | 2.5; 3.2 |
| `du` of a million files in partitions | 16.1 s | 0.084 s | 190 | 25; 100 |
| `du` of a million files in one folder | 13.6 s | 0.087 s | 157 | 25; 100 |
| A glob over 2,000 partitions | 13.4 s | 0.21 s | 65 | 15; 50 |

## Details that the manual leaves out

Unless they say otherwise, these figures are of 0.4.0, and those for one machine of `9455ea54` on 32-core AMD EPYC virtual machines.

### Performance: data in memory, on one machine

Five voters, three two-core listeners and Ledgerview ran with 50 million keys on an idle machine, without TLS or `train` (`long:600000`).
**The p99 stayed within 10 ms at 600,000 reads/s, which is the floor,** in one run of ten minutes. None of its 384 million requests failed, and Ledgerview's totals were exact.
The busiest listener used 1.1 cores, and reads returned 2.5 million entries a second.

| Times in ms | p50 | p99 | p99.9 | Slowest | Limit for the p99 |
|---|---|---|---|---|---|
| Stats | 2.3 | 6.2 | 11 | 49 | 10: met |
| Small lists | 2.3 | 6.2 | 11 | 49 | 10: met |
| Pages of 1,000 | 2.8 | 6.8 | 12 | 48 | 50: met |
| Writes | 6.2 | 16 | 24 | 58 | 25: met |
| Ledgerview's lag on SQLite | 21 | 73 | 126 | 261 | 1,000: met. The floor of 60 is **missed** |

Runs of 30 s with 20 million keys and `--log-retention 512MiB` gave the following (`number:RATE`). The `engines` workload had 10 million keys, and returned 4.9 million entries a second (`engines:30000`).
An asterisk marks a run in which other tenants took 2 to 3% of the processor time.

| | Reads/s | Read p99 of each run, ms | Within 10 ms |
|---|---|---|---|
| The mix | 400,000 | 6.5\*, 5.7\* | Yes |
| | 600,000 | 19\*, 10.8\*, 6.2 | **Only on the idle host** |
| | 800,000 | 15 | No, so the goal of 1,000,000 is missed |
| `engines`, with the generator's five I/O threads | 30,000 | 11.5 | **No** |
| `engines`, with `bench --threads 14` | 30,000 | 6.0, 5.6 | Yes |

The floors for a surge were [not measured](one-machine-at-the-release.md#what-failed) with this build.

### Performance: processor time

These are medians of three runs with TLS and up to 4 million keys (`costs`). The floors are [ratios to 0.3.0](release-0.4.0-figures.md#processor-time).

| | Measured | Floor |
|---|---|---|
| A listener's request loops, for a read of the mix at 100,000 a second | 3.9 µs | **Missed** |
| The same for `engines`, at 8,000 | 30 µs | Met |
| The same for `flat`, at 100,000 | 3.9 µs | Met |
| The same for `long-keys`, at 50,000 | 6.5 µs | Met |
| Share of a one-core listener that following 20,000 writes/s takes | 16% | **Missed** |
| The Java client, for a call | 3.1 µs | **Missed** |

### Performance: beside another Raft system

[The comparison](../testing/comparison/README.md) ran quarry-meta alternately with the fastest peer that we found: SOFAJRaft 1.4.1, with batching added and all data in memory. Both hold 200,000 keys.
The machine was idle, and each step took 3 s (`peer`).

| | quarry-meta | SOFAJRaft | Ratio of medians | Floor; goal |
|---|---|---|---|---|
| Reads/s at p99 ≤ 10 ms (the peer: ≤ 12 ms) | 2,193k, 2,484k, 2,284k | 615k, 429k, 583k | 3.9 | 4, **missed**; 6 |
| Peak reads/s | 2,660k, 2,762k, 2,771k | 1,369k, 1,907k, 1,945k | 1.4 | |
| Reads per replica CPU-second | 793k, 703k, 725k | 251k, 353k, 356k | 2.05 | 2.5, **missed**; 4 |
| Peak writes/s | 356k, 420k, 434k | 204k, 188k, 198k | 2.1 | 2, met; 3 |
| Gap in writes when the leader is killed, ms | 103, 77, 88 | 1,247, 1,380, 1,189 | 0.07 | 0.1, met; 0.05 |

### Performance: loading and large stores

In [single runs of **earlier builds**](release-0.4.0-figures.md#loading-and-large-stores) on four busy cores, `load` stored 0.35 million keys a second, `restore` 1.2 million, and `bench create` 2.5 million. The first two had at most 10 million keys.

With 500 million keys, the voter's store in memory and the listener's on disk, 10,000 reads/s had a p99 of 8.6 ms for 60 s, without TLS. The floor is a billion keys.
A killed listener was ready after 8.5 s. Ledgerview built its totals in 382 s, and a backup began at 630,000 rows/s.

### Performance: many clients

These are single runs of `testing/bench/Crowd.java` against [the separate machines](../docs/reference/performance.md#separate-machines). The first is of 0.4.0.

| | Measured | Floor |
|---|---|---|
| First stats that fail when 8,000 clients start within a second, just after the voters restarted | None. The median took 1.6 s, and the slowest 6.1. The write p99 rose to 76 ms | None: met |
| Clients that twenty listeners hold, each reading once a second | 35,000, the most that was tried, with no failure and a p99 of 190 ms | 35,000: met |

A new JVM's first stat takes 936 ms on two cores. In [a small run](release-0.4.0-figures.md#many-clients), 500 followers of quiet buckets took 0.55 to 0.9 of the listeners' cores, which **misses** the floor of 0.2.

### Performance: over S3

These are a listener's processor times for signed requests over TLS, as medians of three rounds (`s3-cpu`). **Each misses its floor.**

| Request | Time |
|---|---|
| A direct HeadObject, where an empty reply costs nginx 27 µs | 51 µs |
| A HeadObject through the proxy | 37 µs |
| A list of 20 through the proxy | 117 µs, where 0.3.0 took 96 |
| A page of 1,000 through the proxy | 791 µs |

One two-core listener behind the proxy **misses** the floor of 25,000 reads/s within 10 ms. Its p99 was 13.8 ms, in one run of 20 s, and the write p99 was 104 (`s3-number:25000`).

### Performance: analytics jobs

`testing/spark/benchmark` compares [the Hadoop connector](../docs/guides/hadoop.md) with stock S3A through the proxy (`jobs`). These are medians of three turns after a first, with round trips of 1.3 ms. Every floor is met.

| | Stock S3A | The connector | Times faster | Floor; goal |
|---|---|---|---|---|
| Spark plans a table of a million files | 22.8 s | 7.1 s | 3.2 | 2.5; 3.2 |
| `du` of a million files in partitions | 16.1 s | 0.084 s | 190 | 25; 100 |
| `du` of a million files in one folder | 13.6 s | 0.087 s | 157 | 25; 100 |
| A glob over 2,000 partitions | 13.4 s | 0.21 s | 65 | 15; 50 |

### Performance: data that does not fit in memory

With 0.4.0, an empty listener copied 20 million keys from another at 499, 389 and 424 MB/s, with TLS and 20,000 reads/s (`fill`). That meets the floor of 250.

### Performance: known slow cases

| Issue | When it happens | What to do |
|---|---|---|
| [A small S3 listing costs a listener more than in 0.3.0](../docs/reference/performance.md) | It comes through the proxy. The cause is not known. | [Size the listeners](../docs/operations/sizing.md#s3-callers) for it, or use [the connector](../docs/guides/hadoop.md). |
