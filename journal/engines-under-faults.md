# Real engines while nodes fail

`SparkTest` runs real engines with no faults, and the fault tests use no real engine. [testing/spark/faults](../testing/spark/faults) does both at once.
In two runs on `70b53762`, none of its 4,451 checks was wrong, and 4 failed with an error. A later run had [one wrong verdict](#what-went-wrong), which came from SeaweedFS.

## The method

Three voters, two listeners, the shipped HAProxy files and SeaweedFS ran as processes on four cores of a busy machine. A shim recorded each write before it answered.
Three jobs ran at once: local Spark with stock S3A, local Spark with the connector, and pyarrow 25 with its default retries.

- **Tables.** After each commit, a job checked the rows' count and sum, and the version of Delta and Iceberg tables. pyarrow checked every id and file.
- **Listings.** Every job listed 1,183 odd keys. Spark also made, read and deleted directory markers.
  The connector listed, globbed and counted 100,000 files, one of which moved between the first and last folders about twice a second.
- **Faults** came about every 15 s: a kill, a pause of 12 s, or a restart on an empty disk. They struck a listener, both listeners, the leader, or the leader and a listener.

An error that calls a committed file or table missing counts as wrong.

| Run | Job | Right: Parquet | Delta | Iceberg | Listings and markers | Wrong | Failed |
|---|---|---|---|---|---|---|---|
| Spark 4.0.1, 15 faults | Stock S3A | 33 | 30 | 30 | 768 | 0 | 0 |
| | Connector | 33 | 30 | 30 | 215 | 0 | 1 |
| | pyarrow | 1,139 | | | 95 | 0 | 1 |
| Spark 3.5.6, 14 faults | Stock S3A | 33 | 30 | 30 | 636 | 0 | 0 |
| | Connector | 33 | 30 | 30 | 169 | 0 | 2 |
| | pyarrow | 972 | | | 81 | 0 | 0 |

A write counts as a check. The proxy sent 24,934 requests to listeners.
The connector's three failures were the documented "list it again". pyarrow's came when both listeners were killed at once:
the proxy answers 503 until its health checks notice, and pyarrow used up its retries within that second.

Not tried under faults: the magic committer, two writers of one table, executors in other processes, old disks and network partitions.

## Planted lies

| Lie | What the checks said |
|---|---|
| The shim leaves chosen keys unrecorded | 92 wrong, in all three jobs and all three formats |
| Listeners answer S3 reads without checking with the voters | 2 wrong listings in pyarrow, over 5 faults. Spark's checks did not notice |
| The connector resumes a listing without comparing what it had returned | **Missed,** in 18 listings over 13 faults. A fault must strike a listing, and the file must then be in its other folder |

## Attempts to break listings

None of these found a fault.

| Attempt | Result |
|---|---|
| Random S3 listings of both versions, with each page from the proxy or either listener. Keys and delimiters had control characters, `%`, `+` and U+10FFFF, among 40,000 deleted keys | All 573 listings, of 1,901 pages, equalled a model's |
| Ten kinds of call on 622 random paths, with markers, `//`, `.`, `_$folder$` and glob characters | All 6,220 results equalled those of S3A 3.4.1 |
| Six listings were held open while both listeners restarted, one on an empty disk, and the 20,001st file moved to the last folder | The two held within 1,000 entries finished exactly. The four held at 15,000 to 60,000 threw, and threw again when asked again |

## ceph/s3-tests

[The S3 path](s3-path.md) records 156 passes of 275 at `8f0ae7b`, but not their names. So we chose 243 tests by the same description, and ran them on a listener of 0.3.0 and of this build.
The same 155 pass on both.

## What went wrong

In a run whose only lie was in the connector, a Parquet commit with stock S3A failed with `FileNotFoundException`, which counts as wrong. Both listeners were paused, so SeaweedFS answered every listing.
It keeps an emptied folder for some seconds. Its log shows a task's folders emptied by one commit at second 31, and removed at second 36. At second 35, the next commit listed one of them, and then could not find it.
No listener was up from second 25 to 36. The script still has this fault and this check, so it can fail in this way until it has a store without real directories.

A first run with Spark 3.5 is not in the table. Its SeaweedFS shared sockets in `/tmp` with a second one, so data could not be read, and we stopped it after 21 faults.
It had 1,829 right checks, 348 failed and none wrong. The script now has a `/tmp` of its own.

## Hive's tables and DistCp

Both ran once through the connector, the proxy and SeaweedFS, with Hadoop 3.4.1, and every answer was right.

- DistCp copied 40 objects with spaces, accents and `%` in their names. It then ran with `-update -delete -direct` and four listing threads after 16 changes, and with `-useiterator` to a local folder. The bytes were compared at the store.
- Spark 4.0.1 used Hive 2.3's metastore, loaders and formats, with its own readers switched off: dynamic partitions, an overwrite, an append, a dropped and a renamed partition, `MSCK REPAIR`, and a renamed ORC table. One of two listeners was killed after the first insert.

HiveServer2, Tez and transactional tables were not run.
