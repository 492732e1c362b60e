# Measuring a listener at full size

## The problem

The figures that matter most, of a listener with 8.6 bytes of memory a key, came from three tools with three sets of keys: `ranges.py`, `capped.sh` and a prototype in C.
The prototype alone had callers that do not batch, and PostgreSQL. None deleted old keys, a created store had empty upper levels, and the generator stopped at 2.1 billion keys.
`testing/bench/full_size.py` now measures every such row, on 0.5.0 or any later build.

## Lone callers: C or Java

| Option | For | Against |
|---|---|---|
| Commit the C prototype | It had run, and is light | 953 lines, with its own keys, its own copy of the page decoder, and freshness checked on one key. `bench create` cannot make its data |
| **Give the Java generator's S3 connections a native dialect** | The same keys, mix and checks as every other row, in about 100 new lines | A JVM's pauses count as latency |

We chose Java. On an idle machine it opened all 1,536 TLS connections, offered 100,000 reads/s, and used 4.5 to 5 cores, of which four poll sockets.
They poll because on loopback the listener would pay for waking them. Lone arrivals are not gathered into bursts of 32, as those of the client library are.
Its traffic is the mix, with 20% of stats uniform where the prototype had half, so the two tools' figures do not compare. `s3-load.c` stays, since `s3.sh` times servers in turns with it.

PostgreSQL is a third dialect. Its answers name no log index, so the checker has one looser mode: a read must show every write that was acknowledged before it was sent, and may show later ones.
To be fair to it, we turned off what we suspected of its tails in the first study, which were checkpoints and whole pages in the log, and let replay prefetch. **We have not measured whether that helped.**
It has run only with 100,000 keys on a busy machine, where none of 4,350 answers was wrong. The run on an idle machine opened no connection: PgBouncer 1.18 hung, without a message, on a `connect_query` of about 800 bytes. A short call of a procedure cured that.

## Ageing

| Option | Cost | Result |
|---|---|---|
| Real writes through the cluster, one for every five keys | 5 minutes for 50 million keys, so 100 for a billion | Works for every release, and leaves deletes in the levels |
| Write each level's files directly | Not built | It would assume a shape, which was changing that day |
| Random writes into the closed store | Not built. At 20 µs each, 67 minutes for a billion keys | |
| **Sweeps in key order into the closed store** | About 1.1 µs of one core for each key, with 10 million, so an estimated 19 minutes for a billion | The store's own policy places the rows. There are no deletes |

`bench create` sweeps. The first sweep rewrites a twelfth of the rows unchanged, and each further one a third as many. `full_size.py` adds real writes unless it is given `--no-age`, so that 0.5.0 gets the same store.
With 0.5.0's merges and 50 million keys, single runs gave:

| Aged by | Bytes a key | Bytes that merges write for a write | Their share of a core |
|---|---|---|---|
| Real writes, over a whole pass | 58.7 | 1,719 | 0.30 |
| Sweeps alone, over one step of 18 s | 59.2 | 1,979 | 0.34 |

Both are below the 2,440 to 2,630 of earlier studies. These runs divided by the voter's count of writes, and some steps overloaded the listener, which then flushes two buffers at once. We did not trace the rest.
With the later merges, sweeps left 61.6 bytes a key.

Our mistake: `bench create --dir` at first aged nothing, because the launcher wrapped the source in a lambda that dropped its rewrites. Only the store's size showed it.

## The first pass, on 0.5.0

One pass on an idle 32-core machine, with 50 million keys, took 281 s. No answer was wrong.

| Row | Thousands of reads/s, and their p99 in ms | The best that held |
|---|---|---|
| Lone callers | 20 and 15: over 1% failed; 10: 8.5 | 10,000 |
| Their peak | | 29,971, at 65 µs a read |
| All keys | 40: 22.0; 30: 8.4 | 30,000 |
| Its own twentieth | 90: 9.7; 120: 91.6 | 90,000 |
| `engines` | 8: 20.1; 6: 12.0; 4: 9.0 | 4,000 |

Lone callers and `engines` each came first after a start, with 24 s of warm-up, and did worse than in earlier studies. We changed three things afterwards, for every build alike, and have not timed them apart:

- A new listener warms up for 40 s, and lone callers come after the batching ones.
- A step waits until the last one's merges have caught up.
- The young generation keeps its real 248 MiB. Scaled with the heap, it was collected four to eight times a second, which no real listener is. The memory limit grew by as much, and the pool did not.

## Deleting old keys

The `iceberg` workload deletes loaded keys, and the checker knows each delete. A run puts them back at its end, so the next run's checks stay exact.
The alternative was to let any such key be absent, which would have hidden a lost one. The price showed at once: after we interrupted a run, the next reported 438 wrong answers, and two runs on a new store reported none. The script now refuses such a store.

## Details that the manual leaves out

These held for 0.6.0.

### Sizing: for each machine

- **Check the disk's endurance.** In a scale model of two billion keys, a listener's merges wrote 1,300 bytes for each write, or 2,400 below format level 4. That is **2.2 TB a day**, or 7 times a disk of 300 GB, and ordinary SSDs are rated for one to three.

- **Allow at least 65,536 open files, or twice that at ten billion keys.** By calculation, a listener of two billion keys keeps 4,500 open, and twice that under a pin, and [connections](../docs/reference/limits.md#limits-on-callers) may take half the limit. The systemd unit sets 262,144.

### Sizing: how many

| Share of the store in memory | Callers | Plan for, reads/s | Measured with 0.5.0 |
|---|---|---|---|
| All, plus 3 GiB | Busy Java clients | 100,000 | A p99 of 9.5 ms |
| A tenth, or 8.6 bytes a key | The same, [routed](../docs/operations/routing.md) to ranges that fit in memory | 60,000 | 7.0 ms. Twice the rate missed. |
| | The same, not routed | 20,000 | 8.7 ms. Twice the rate missed in four runs of six. |
| | The same, with the `engines` workload | 8,000 | 8.0 ms |
| | One native request at a time | 7,500 | Three runs of four held 15,000 or more. |
| | Direct S3 | 5,000 | Three runs held 10,000. |

The first four p99s are of single 30 s runs, with 100 million keys and no TLS, on a busy machine. The last two rows halve the rates of 5 s runs without a burst, with 12 million keys, TLS and 1,536 connections, on an idle machine.

### Sizing: s3 callers

Behind [the proxy](../docs/operations/proxy.md), plan for at most **10,000 reads/s on a two-core listener** that has its store in memory. With 2 million keys, three 12 s runs of `testing/bench/s3.sh` had p99s of 7.4 to 7.9 ms, though their small voter probably took fewer writes than were offered. One run at 15,000 had 20 ms.
The proxy took 270 µs a read. With room for traffic to double, that is **1,800 reads/s on each of its cores**, besides its data traffic. [Measure your own machines](../docs/operations/benchmarking.md#over-s3), since reads cost more at low rates.

### Sizing: for each machine

- Voters keep [answers to HTTP writes](../docs/concepts/retries.md#retries-over-http) for up to 30 minutes. If AWS SDKs send all the writes, we calculate 1.6 GB of disk and 45 MB of memory for them, and twice that for copies.
