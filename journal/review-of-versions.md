# A review of versions

This review is model-labelled. It covers [the core](versions.md), [the tools](versions-in-the-tools.md) and [the archiver's proof of kept logs](archiver-proves-kept-logs.md).
It ran real processes on two or three shared cores, so it gives counts and no speeds.

## One write could stop the cluster for good

A batch that renamed 1,000 large records got 504, and the voter never served again. It had not been the rename. The batch before it, which deleted 1,000 markers, had been acknowledged, and could not be applied.

A replica cuts each old value to 128 bytes before it applies an entry, since it needs only a record's version and size. The journal of totals now also asked whether an old version was a marker, and that flag lies after the location and the metadata.
So removing or uncovering **any old version of over 128 bytes** threw on every replica, again at each start. A little user metadata was enough.

Every test had short records: the model test with its 3,000 seeds, the simulator, the fault rig, and the first 40,000 calls of this review. Reading the codec did not find it either, since the cut is made in another class, and the interface did not mention it.
It was found while measuring which batches are too heavy.

| Option | Verdict |
|---|---|
| A bit for markers in the record's first byte | All eight are taken, and clients parse them |
| Do not cut old versions | A heavy entry would take its whole weight in a small heap, which the cut is there to prevent |
| Mark markers in the row's key | A new stored format, and finding a version would take two reads |
| **A value as long as a cut one is no marker** | Chosen. An import could give a marker metadata, so that is now refused |

`VersionsModelTest` now draws locations on both sides of the cut, and fails without the fix. The stuck cluster started again with it, and its archive and views verified.
The simulator and the rig now write long versions too, and [long histories](eased-tests.md#long-histories-of-versions).

## Smaller findings

- **`load` could give an unversioned object an id,** if an export's bucket line had been edited to get past the refusal. That id could outrank the key's later versions. It is refused now. The leader has no such path.
- **The advice of `export --deleted` failed as given.** An export of an earlier moment is from before the migration, so its import needs `--revive`. With that, all six removed versions came back, below a client's newer put.
- **Not fixed, and found by reading:** a pin is not charged for the old versions that it keeps on disk. And the example store answers an SDK's repeated put with a second version, where a node gives 504.

## What held

[The model](review-of-versions.patch) gives each of up to twelve JSON clients three buckets. It predicts every reply from any node, and the blobs that the stream must free.
It makes puts, deletes, renames, copies, patches, batches and uploads, with conditions, quotas, suspension and repeated `Idempotency-Key`s. One client in four does not count blobs.

| Promise | Check | Result |
|---|---|---|
| Replies, order, totals and quotas | Three histories of 21,802, 13,407 and 7,506 attempts, under 32 faults: leaders killed and paused, all nodes killed, listeners emptied, the mirror killed. The last two had long records, and the last ran on 08f449615 | No violation |
| A blob is freed once, after its last version | The 5,861 blobs of those histories | None early, twice or leaked |
| Racing writers | `faults run --seed 65`, 13 faults, on 08f449615 | Passed, with 24 audits of versions and 15 of blobs |
| The checkers can fail | A model that keeps replaced null versions; a dropped `frees`; five versions deleted behind the rig's back | Each run failed. The rig named four of the five |
| Bills | 145 rows in five periods, against the model's byte-milliseconds | Equal |
| Builds under writes | Three rebuilds, a new mirror, a backup, an export and a base, with 367,000 versions and markers | All verified |
| Restore, archive, export and import | Every field of 905 versions in 108 buckets. Each copy was then emptied in random order | Equal, and each of 566 blobs was freed once |
| The example store | Ten kills and four sweeps under boto3, with 1,608 acknowledged versions | No blob missing or leaked, and none left with the buckets gone |
| Programs of 0.5.0 | Its mirror, archiver and commands on a versioned bucket, and on a new archive, backup and export | They stop or refuse wherever they would miss an old version. Plain reads and writes work. The new mirror and archiver went on exactly |
| Level 3 | The S3 port on data of 0.5.0, before and after `upgrade` | `null` works. Another id gets `UpgradeRequired`, and changes nothing |
| The proxy | Six kinds of read after each of 400 random steps, against the store's own answers | All equal. Listeners answered the plain HEADs and listings |
| Python, Hadoop and Spark | Their own tests, with versioning enabled, and for Python with old versions and hidden keys added | 206, 130 and 4 passed. Hadoop skipped 11 |
| Deep histories | 38,400 versions of one key and 200,000 markers, removed in batches | No batch was refused, and the bucket could be deleted |

JSON has the names that were promised. The tests that the authors changed are as strict as before.

## The archiver

It was only read. All three ways into an archive pass `ProvedChanges`, each link of a walk is sent with its hash, and no lock that `trust` needs is held during a read. We found no fault, and ran no cloned voters.

## Not tried

Imports of versions by a tenant or with over 1,000 parts, full disks, and PostgreSQL. The example store of 0.5.0 was only read: its sweep makes the pinned listing that is refused.
