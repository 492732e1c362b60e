# The load generator

It has to check every answer at hundreds of thousands of reads a second, on 50 million keys, from many machines, and
on a cluster that earlier runs have written to. Its own pauses count as the cluster's latency.

## Knowing the right answer without storing it

A map of 50 million keys would take gigabytes in each generator, and a scan to refill before each run. Instead names
are computed from key numbers, in an order that sorts like the numbers, and a record is computed from its key and a
stamp that its etag encodes. Any record can then be checked on sight, and a listing entry by entry.

Freshness uses the log index in every reply. A read must name an index at least as high as any write acknowledged
before it was sent, and its content must match the run's own history at that index. This is stricter than comparing
with the last acknowledged value of the same key: a stale replica is caught by any read, not only by the 2% that aim
at recent writes.

The price is that runs never delete a loaded key, since a later run could not tell that from a lost one. Deletes,
renames and conditional overwrites fall on keys that the run created, picked at random from all that are alive.

## Its pauses, which we first took for the cluster's

- **ZGC** was the obvious choice, and failed. In the first demo, reads had a median of 469 ms. The generator used 3.9
  cores for 100,000 requests/s, with `osq_lock` and other page-fault symbols at the top of its profile, and fell
  seconds behind. With the parallel collector and huge pages it used 1.7 cores, and the median was 10 ms on the same
  busy machine (`eac27f8`).
- **History as objects** came next. A tracked key kept its name, its directory and its versions: about 450 bytes in
  eight objects, all surviving. The collector's log showed 4 to 8 MB promoted every second. It is now rows in
  `long` arrays, about 40 bytes a write, with names recomputed when needed (`d4ea3ec`).

## What it does not do

It uses one client for all 1,000 reading sessions, and that client gathers the reads that are due together onto one
of its 200 connections. Two hundred separate processes would cost a listener more system calls. The
`many-connections` workload measures the other extreme.

## Details that the manual leaves out

These held for 0.6.0.

### Benchmarking: the mix

This is the default workload.

- **Keys.** Up to 40,000 buckets have sizes that follow Zipf(1.0). Keys have 60 to 200 bytes, with a mean of 100, and are 4 to 10 levels deep, with 20 in each directory. Etags have 32 random digits, and locations 12 bytes.
- **Reads.** 75% are stats that hit, 15% stats that miss, 4% probes of a directory with `maxKeys` 2, 5.8% lists of about 20 entries (a tenth of them subdirectories), and 0.2% pages of 1,000.
- **Skew.** Reads follow Zipf(0.99), but 20% of stats are uniform. 2% of reads are of keys that another client wrote in the last second.
- **Writes.** 50% create keys evenly over the directories, and 5% overwrite popular keys. The rest change keys that the run created: 5% are conditional overwrites, 30% deletes and 10% renames.
- **Arrivals.** They are a Poisson process from 1,100 sessions. Reads use 200 connections, and those that are due together share one. Both rates double for 1 s in every 30, unless you pass `--steady`.

### Benchmarking

Unless you pass `--fresh`, it also ages the listeners' store by writing an eighth of the rows again, so that merges run from the start.

### Benchmarking: what is measured and checked

Every read must reflect each write that was acknowledged before it was sent, and match exactly what the run had written by its index. A record of another run or generator is checked only for being intact and under the right key.
At the end, Ledgerview's `bucket_usage` must equal the starting totals plus the run's writes. If the keys were reused, those totals come from Ledgerview itself.

### Benchmarking: other shapes

These values of `--workload` replace the mix:

| Name | Traffic |
|---|---|
| `engines` | Reads like Spark's, Trino's and pyarrow's: 12% hits, 16% misses, 17% probes, 42% folder listings and 13% pages |
| `iceberg` | UUIDs in hashed directories, with half of the stats uniform. Its writes are 50% new keys, 40% deletes of loaded keys and 10% overwrites. It cannot be sharded. |
| `flat` | Uniform reads of one bucket without directories |
| `hot-key`, `herd` | Reads of one key, or one directory, that is continuously overwritten |
| `long-keys` | Keys of 1,024 bytes |
| `wide-directory` | Listings of a directory with a subdirectory for every key |
| `cold-writes` | Writes to random loaded keys. Do not interrupt it or `iceberg`, because they put deleted keys back at the end. |
| `overload` | Six times the reads from second 5 to 35. Set `--reads` to half of the peak rate. |

These run beside the mix, and are timed separately. The last three need a cluster without TLS.

| Name | Extra traffic |
|---|---|
| `batches` | Puts and deletes of 1,000 keys at a time |
| `mass-delete`, `random-delete` | Listings of a prefix whose million keys were just deleted |
| `job-commits` | 1,000 puts, 1,000 deletes and a listing, eight times a second |
| `single-caller` | Blocking stats from one thread |
| `many-connections` | 50,000 stats a second over 5,000 connections |
| `greedy` | 8,000 reads in flight at each listener from one client |
| `json` | 192 blocking JSON callers |

`--clients N` shares the reads among N clients, like a job's executors, and `--warm-up 0` times their first connections too. Each has its own threads, so give the generator cores that no node uses.

### Benchmarking: from many machines

With hundreds of listeners, raise `--max-listeners` until about three generator threads use each. [`machines.py`](../testing/bench/README.md#many-machines) does all of this.

### Benchmarking: what is measured and checked

### Benchmarking

`bench create` builds a cluster that already holds up to 20 billion keys, and takes `--config` for separate machines. Otherwise the first run writes them, which takes several times as long.
