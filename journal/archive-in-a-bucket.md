# The archive in a bucket

## The problem

An archive was a folder, so it was lost with its machine, and with it the proof of every bill. Users expected a URL to work: in 0.3.0,
`archive s3://vault/meta` wrote to a local folder named `s3:`. The folder's format rests on three things that a bucket lacks: appends, renames and a lock.

## Where the archive lives

Only the last design was built. The others were rejected by arithmetic, from the manual's 290 GB a day for two billion keys.

| Design | Lost with the machine | A new machine | Verdict |
|---|---|---|---|
| Write a folder, and mirror it | Whatever the mirror lags, which the lag metric would not show | Downloads 18 TB for 62 days, or needs a folder with holes | Two manifests that can disagree, and retention in both |
| Upload each file when it is closed | Up to a day | As above | Loses too much |
| A file system provider for S3 | Nothing | Goes on | Each append uploads the file again, up to 4 GiB a second. No lock |
| **Commit straight to the bucket** | Nothing that was archived | Reads one manifest | Chosen |

`ArchiveWriter` still decides everything, and an `ArchiveSink` makes each step durable, so gaps, retention and pins are written once.
The price is that an outage of the bucket stops the archiver. The nodes' log is its buffer then, as when the archiver itself is down.

## One object for each block

A day has at least 86,400 blocks. A search by time or index walks their headers, which at an assumed 30 ms for a GET would take 43 minutes.
An index in the manifest would be rewritten every second. So **a block's key holds its header**, and the same search takes 87 list requests.
`BucketArchiveTest` checks that a read fetches no block before its start. A sequential read fetches up to 32 blocks ahead; on loopback that gain could not be measured.
Merging blocks into larger objects would save requests, but would be the only step that rewrites archived data. It was left out.

## Two archivers

A lease needs clocks, and a paused process outlives it. Safety rests on three rules instead.

1. The manifest is replaced only with `If-Match`. A run's first manifest raises the epoch, and the run writes no data before that has succeeded.
2. Every name holds the epoch and a serial number, so no key is written twice with different bytes, and no late DELETE hits newer data.
3. A sweep deletes only names that no later manifest can use. It therefore runs in the background, which matters with a day's blocks to delete.

These traps were found while designing it:

- After a lost reply, the retry fails its own condition. So the archiver reads the object back, and compares the bytes.
- An ETag is a hash of the contents, and two archivers that start from one manifest can write equal bytes. Both would take the write for their own. The manifest therefore has a random id of the run.
- The folder's rule, "delete what my manifest does not name", would let a paused archiver delete its successor's blocks. Hence the epoch.
- The search for wrong clocks passes over a damaged base. Treating a failed request likewise could have given a wrong moment, so `BucketException` is never taken for damage.
- Some servers accept conditions and ignore them, so each start probes that. The probe cannot show that they are atomic: SeaweedFS 4.16 is reported to let concurrent writes all succeed.

Fencing alone would let two supervised archivers oust each other at every restart, so that no base might finish. A new archiver therefore watches the manifest for 5 s first.

## The client

The AWS SDK for Java was already used by the tests. Without its Netty client it takes 11 MB. The start script checksums every jar in `lib` for a node,
so the SDK is in `lib/s3`, which only five commands put on their class path. Its transfer manager needs an asynchronous client, so multipart uploads use the plain API, one part at a time.

## Measured

One voter, SeaweedFS on loopback and 2,000 writes a second shared four overloaded cores with other tests. In 448 samples, `lag_seconds` had a median of 1.3 s and a maximum of 3.0 s.
`ledgerview verify --archive` then recomputed 22 periods from the bucket, and no row differed.

Nothing was measured against a distant server, or with a large base. A block of up to 2 MB takes two requests in turn, so at an assumed 100 ms each the limit would be about 10 MB of changes a second.

## Details that the manual leaves out

These held for 0.6.0.

### The archive: in an S3 bucket

Changes go directly to the bucket, so an archiver on an empty disk loses only an unfinished base. Nothing can be restored until the first base is complete.

- **Outages.** A running archiver waits, but a starting one exits, and readers fail. It also exits if a request is refused.
- **A second archiver** on a prefix exits if it sees the first write within 5 s. Otherwise it takes over, and the first exits harmlessly.

- **To move a folder there,** stop the archiver, run `aws s3 sync FOLDER s3://vault/meta`, and `--verify` the bucket. Once written there, an archive can be read only from a bucket.
