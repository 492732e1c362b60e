# The Hadoop connector

## The problem

Unchanged jobs speak S3, and planning a table that way is a chain of 1,000 to 2,100 requests. A study of real engines also found that
10 of 20 listings through S3A missed a file that was being renamed, or showed it twice. The targets, against stock S3A through the proxy
with 1 ms round trips, were 2.5 times for Spark's planning, 25 for `du` and 15 for a glob. The goals were 3.2, 100 and 50.

## Results

`testing/spark/benchmark` ran Spark 4.0.1 and Hadoop 3.4.1 on Java 17, against three voters, two listeners and HAProxy, with TLS.
The kernel had no netem, so a small program delays packets. A TCP handshake took 1.2 ms. Everything shared four cores of a machine whose load average
was 40 to 85, so the times are noisy. The two sides took turns in one JVM, and their answers were equal. These are medians of three turns, after a first turn that warms the JVM.

| Seconds | Stock S3A | Connector | Times as fast | First turns | The job's CPU |
|---|---|---|---|---|---|
| Plan one day of 1M files in 10,000 partitions | 27.8 (27.5–35.2) | 10.6 (10.3–11.7) | 2.6 | 40.4 and 16.9 | 43.9 and 19.6 |
| `du` of 1M files in one folder | 21.1 (19.2–24.6) | 0.26 (0.20–0.68) | 81 | 17.8 and 0.16 | 23.3 and 0.08 |
| `du` of 1M files in partitions, in a later run | 19.5 (18.7–28.3) | 0.26 (0.22–0.38) | 76 | 23.0 and 0.45 | 30.0 and 0.22 |
| Glob 100,000 files in 2,000 partitions | 17.2 (16.0–18.6) | 0.39 (0.29–0.44) | 44 | 20.6 and 0.68 | 10.7 and 1.07 |

All three floors are met, and no goal. Planning passes narrowly, and its first turn, which also starts Spark for the stock side, gave 2.4.
With the listing already in memory, Spark still took 6.5–6.9 s, in a run in which the connector took 9.1–9.3. So at most a quarter of the connector's time can still be saved.

A listing of ten million files in one folder took 22 s in a heap of 192 MB, which also held Hadoop and the index of the SDK's jar.

## What each choice gains

Only the connector ran here, with one thing changed at a time. Rows come from different runs, so compare within a row.

| Choice | Without it | With it |
|---|---|---|
| Parse each path once, instead of calling S3A's `keyToQualifiedPath`. List 1M files | 6.4 s, 15.2 s of CPU; one turn | 4.0 s, 5.3 s of CPU |
| Read four of 64 ranges at once, instead of one chain of pages with read-ahead. List 1M files | 2.77 s (2.74–3.37) | 2.17 s (2.16–2.73) |
| Keep 128 of a glob's directories in flight, instead of one | 4.1 s; one turn | 0.60 s (0.59–0.73) |
| Match a pattern with one star by its two ends, instead of Hadoop's matcher | 0.66 s (0.56–0.87), 2.2 s of CPU | 0.60 s, 1.8 s of CPU |
| Hash entries on the worker threads | 0.56 s of the caller's thread for 1M files, in a profile | Not timed by itself |

The first version missed two floors, with 2.0 for planning and 14 for the glob, in single turns beside a compiler.
I had guessed that S3A's way to make a path cost 1 µs. The profile showed 11 µs, which was 96% of the workers' time.
I had also guessed that Hadoop's matcher would take most of a glob's time, and the shortcut's gain is within the noise.

## Decisions

**A subclass of S3A.** Spark uses its one recursive listing only for the scheme `s3a`, so a new scheme would be slower and would change every path.

**Globs are matched in the client.** The server's globs match objects, and Hadoop's also match directories, in a slightly different syntax.
So the connector lists one level at a time, in one snapshot. A version on the server's globs was not built.

**A listing survives its node if it can prove that it may.** An iterator cannot take back what it has returned, and holding everything back would need unbounded memory.
Always failing would make a rolling restart of listeners fail jobs that survive it through the proxy. So the listing keeps a count and a sum of 64-bit hashes of keys and versions.
It reads that many entries again from a new snapshot, and goes on only if they match.

**No switch to S3A in an outage.** That would silently give up the single moment. A refusal for want of the mark does go to S3A, as it does in the proxy.

**The server flags odd keys in a summary.** S3A hides `_$folder$` markers and merges `a//b` with `a/b`, so the server's totals would differ from S3A's.
The listener notes such keys while it adds up, and the connector then counts by listing. A second pass with a glob would have doubled the work of every `du`.

**No stale reads.** The job's writes go through S3A, so its session never learns their indexes, and a stale read could miss them.

## What the tests caught

- Hadoop's wrapper closes an iterator when it throws. The first `close` marked the listing as finished, so a caller that tried again got a short listing with no error. `ConnectorFaultTest` found it.
- Hadoop 3.3 uses the AWS SDK's first version, which removes the quotes around etags. Iceberg on Spark 3.5 passed our quoted etag to `open`, and S3A said that the file had changed. Only `SparkTest` could find it.
- S3A's `listStatus` of a `_$folder$` file is empty, while its other listings return the file. `ConnectorTest` found it.

Of 141 contract tests, 130 pass and five skip themselves. Six are disabled, and all six fail in the same way with the connector switched off.

## Not tried

Hive; Spark with separate executors; Spark 4.1; the magic committer on Spark 3.5, whose `spark-hadoop-cloud` jar could not be fetched; client-side encryption;
and a caller so slow that a snapshot's lease must be renewed. Answers were compared with S3A's key by key only on Hadoop 3.5.
The guide's advice on Trino, s3fs, pyarrow, `prefix_listing` and Delta's listing rests on the earlier study, and was not run again.

## Details that the manual leaves out

These held for 0.6.0.

### The Hadoop connector

It needs Java 17 or later, and the `hadoop-aws` jar of Hadoop 3.3.4 to 3.5. [The tests](../docs/internals/testing.md#ci) run Hadoop 3.5's contract tests, and Parquet, Delta and Iceberg on Spark 3.5.6 and 4.0.1. DistCp and Hive's tables have run once.

### The Hadoop connector: what it answers

Every call sees one moment, and every write that finished before it began. A glob, or a listing of over 1,000 entries, uses a snapshot. An iterator holds at most about 33,000 entries.
A listener adds up a summary, unless the directory has `_$folder$` markers or names that are empty, `.` or `..`, which the connector must list.

### The Hadoop connector: when it uses plain S3A

- The bucket is not [marked complete](../docs/operations/proxy.md#switching-a-bucket-to-listeners), or the credential does not cover it. Clearing a mark takes effect at once, and a busy job notices a new one within about 3 s.

- The cluster has been restored, or every seed and voter has another authority's certificate. This takes about 10 s to notice, and lasts until the job restarts.

### The Hadoop connector: when something fails

If a node dies, the call starts again on another node within about 10 s. A listing starts again in a new snapshot, and continues only if the entries that it has already read are unchanged there.
Otherwise it throws an `IOException` that says "list it again". The same happens to a job's idlest listings when a node allows it no more snapshots.

If no node can answer, or the endpoint cannot be asked for its cluster, the call throws an `IOException` after `fs.s3a.quarry.retry.time`. Only buckets already known to be incomplete go on with S3A. To start a job during a long outage, leave out the seeds.

### Analytics engines: spark

**Writing.** Use S3A's magic committer for plain Parquet tables. The default committer renames each file, which in S3 is a copy, and makes over four times
as many metadata requests. These settings need the `spark-hadoop-cloud` jar, and do not support dynamic partition overwrite:

A metastore avoids most of the listing, since Spark then lists only the partitions that a query needs.
