# Versions and delete markers

## The problem

Ten versions of 1 GB were billed as one, and a store that wanted versions had to copy records aside under keys of its own. Those keys were listed, and its collector freed their blobs.
The main job had first claim: no plain stat or list could get slower, and no write to an unversioned bucket could read more.

A first attempt was never merged, and its code is lost. It asked readers for a new flag, its import dropped old versions, and it refused tenants' exports. This one began from those faults.
[The tools have their own entry](versions-in-the-tools.md).

## Where versions lie

| Option | |
|---|---|
| All versions beside the object, newest first | A listing steps over every old version and marker. Rejected without a trial |
| A list in the object's row | The row grows without limit, and a marker needs a row that listings must skip |
| Opaque ids, with a second row from each id to its place | It could keep S3's own ids through an import. But it doubles the rows, and a page that ends at a version cannot go on once that is deleted, which is what emptying a bucket does |
| **The current object stays where it is. The others lie in rows `l`, by key and falling id** | Chosen |

An id is the `version` of the write that made it, so ids need no counter of their own, and no id is used twice, even across a restore. The rows use the keys of uploads, which already allow a zero byte in a key.
The id is one more flagged field of the record, so no read of the main job changed by a line.

**The null version** has no id, and yet has a place in the order. The first plan was to rank it by its `version`. That fails: a record gets a new `version` when a delete uncovers it, so it jumps ahead of a listing's token.
A caller that deletes what it lists would then skip it, and never empty the bucket. So a null version keeps a `null_rank` from the moment that it is displaced, and a row `m` points to it.

## Deciding a write

`ObjectRow` alone changes these rows. Totals, quotas, blob counts, the digest, audits and backups go by each row's codec, so they needed no code for versions. The search for uncounted holders named its kinds itself, and needed a third.

- **Whether a bucket is versioned** comes from the leader's account of it, which every write already looked up for its totals. Declaring the configuration's row would have cost every write a read.
- **An overwrite reads nothing more.** The invariants say that the old version's row is absent, so it is inserted unread. A suspended bucket may read two more rows, and removing a latest version reads one range.
- **A batch** would have taken a round of reads for each operation, and a write gets 16. `Transaction.readTogether` runs all the lookups, and collects what each lacks. So a batch takes as many rounds as its deepest operation.
- **A batch may name many versions of one key.** S3 clients empty a bucket that way, and 1,000 batches in turn would have taken seconds. The key's last operation removes them all, and then uncovers at most one.
- **A retry must get the same id**, and is answered from the logged outcome alone. Three high bits of its number say what the reply needs, so no stored form of an outcome changed.
- **An SDK's ambiguous attempt** is applied only if it restamps objects. A new version adds a row, so it gets 504 by the old rule.
- **A rename** is a copy and a delete. Moving the version would take it out of the source's history, and refusing renames would stop a store that commits by one.
- **Markers count as nothing**, so that a delete passes every quota. [They have a limit of their own](bugs/markers-pass-a-quota.md).

## Older programs

| Caller | How it is told apart |
|---|---|
| JSON | It is not: `objectModel` declares versions too, since that name was promised. The changelog says to check collectors |
| A native reader of changes | By [the kinds that it names](kinds-of-change.md) |
| A native program of 0.5.0 that scans, sweeps under a pin, or asks what a write displaced | By its Hello. The node marks the request, so no caller sends a flag |

Refusing only full records was not enough. A mirror of 0.5.0 builds from a plain scan, and would have left old versions off the bills of a quiet bucket with no error. So all its scans of such a bucket are refused.
A row `n` marks the bucket, so that even a backup without old versions asks for format level 4.

A scan gives old versions as sums for each key and class. Listing them, as uploads are, would have needed a limit on a key's versions.

Undoing deletes from an archive is refused where the bucket kept versions. It would put a second copy over a marker, and deleting the marker is both exact and cheaper.

## Tests

`VersionModel` is a list of versions for each key. `VersionsModelTest` holds the pipeline to it through reordered reads, crashes and retries, and compares replies, pages, totals, scans and freed blobs. It passed 3,000 seeds.
Its one failure was the test's: it gave a refused write the id 0, which the model took for the null version. The simulator and the fault rig each have a versioned bucket.

Of 4,000 simulated runs, 20 failed that the first 300 had not shown. A filtered reader without the object model got ordinals that counted other buckets' old versions, which it can never be given.
The node now leaves them out.

The fault rig makes each native read from the schema, and sent the new stat without a key. Its test had not been run before the first merge, and was broken for nine minutes.

## Speed

Nothing was timed on an idle machine, and the cost to unversioned writes was not timed at all. They gained two lookups of an account that they already used, and a pass over the record's flagged fields.

`testing/bench/VersionListings.java` ran once, on four cores of a busy machine, with one voter and one listener. These are a lone caller's medians in µs, for pages of 1,000 entries:

| Bucket | Stat | Java: plain | versions | JSON: plain | versions |
|---|---|---|---|---|---|
| Unversioned | 144 | 1,082 | 1,771 | 1,999 | 3,248 |
| One version of each key | 122 | 1,017 | 1,706 | 2,362 | 3,947 |
| 200 versions of each key | 265 | 1,259 | 2,069 | 3,386 | 6,274 |
| Behind 100,000 deleted keys | 1,089 | 1,943 | 1,829 | 2,384 | 4,776 |

Versions cost 0.9 to 2.0 times a plain listing, so the goal of twice has no margin. They are read on a worker through cursors, and sent as whole messages, while a plain page is copied in its stored form.
The last row's stat is unexplained. It reads the same one row as the others, so noise is likely, but that was not shown.
