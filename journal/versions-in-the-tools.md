# Versions in S3, the example store, exports and imports

[The core](versions.md) keeps versions. These are the choices of the programs around it.

## An import only adds versions

An import settles a key's rows into one record, and writes it with a put. In a versioned bucket each such put would keep the record before it, so a change of class would bill an object twice.
So there every row is a version, and `KeyHistory` only finds it a place. `migration headers` refuses such a bucket for the same reason, and `load` refuses one since it writes rows past the leader.

S3's ids are opaque text, and ours are numbers that also order a key's versions. An inventory's rows therefore need new ones.

| Option | Verdict |
|---|---|
| Replay the rows as ordinary puts and deletes, oldest first | Readers would find old versions as the object meanwhile. An older version could never be added later, and an export would lose its ids |
| An id made from the row's time | Two inventories would agree with no read. But the ids are near 10^15, so each outranks a client's earlier write, and all later versions of the cluster take eight bytes |
| Keep S3's id in the record, with an index | A third kind of row for each version, in every bucket that was ever imported |
| **Read the key's versions, match rows to them, and number each other row just above what is older** | Chosen. It costs a listing for each batch |

Rows are stored newest first, so no old version is ever current, and are matched newest first too. Matching oldest first fails after an interruption, if two versions have the same second and etag.
The ids are reserved before the first write, and that write is conditional on the current object. Any later write of a client then outranks all the rows.

That matching and numbering gave wrong answers, and [one planner](one-planner-for-imports.md) has replaced both.
`cutover` still refuses a versioned store, since the ids would change and `compare` looks only at current objects.

## An export merges two orders

Old versions are other rows, which come before the objects. Writing them as they come needs no spool, but `isLatest` of a marker depends on whether the key has an object. So they wait in a sorter, and are merged in.
A tenant gets no other rows, and lists versions under the copy's pin. Unlike parts, they are read again if the pin is lost, since a version can be patched or removed.

## A HEAD's miss does not name its marker

S3 adds `x-amz-delete-marker` to the 404 of a hidden key. A miss is the main job, and is answered from a filter and a cache of bucket names.

| Option | Verdict |
|---|---|
| Look for a marker after each miss | A second read, on a worker, in every bucket |
| Keep "versioned" in the cache of buckets | Enabling would have to empty every thread's cache, on the fastest path |
| Only the store's own HEAD looks | Listeners must answer as the store does |
| **Only a GET looks** | Chosen for 0.6.0, since the status is the same either way. [Replaced since](bugs/miss-names-no-marker.md) |

## Below format level 4

`versionId=null` and ListObjectVersions worked in 0.5.0, as plain calls. The port now tries the new call, and repeats it as the old one if the level refuses it. A store has no level of its own to ask.
If the level is raised and versioning is enabled between the two, such a delete adds a marker in place of removing the null version. Nothing is lost by that.

## Stores

A data layer that was written for 0.5.0 reads only current objects, and says "replaced" of an old version for ever. The front end's loop would never have ended, so the same answer for the same record now gives 501.
The proof for `--complete` left two versions and two markers in the bucket, which could then not be removed. It deletes them by id.

## Figures

These are single runs on three shared cores, so trust only the ratios.

| Run | Result |
|---|---|
| An inventory of 100,000 keys with 483,871 versions, one key with 1,500, into three voters | 56 s, against 9 s for its current objects alone. A batch takes as many rounds as its longest history |
| The same, with the leader and then the import killed twice | The third run ended it. The listing equalled the file, row for row |
| A listener's CPU for a page of 1,000 on the S3 port | 0.6 to 0.7 ms for ListObjectsV2. ListObjectVersions took 2.0 to 2.1 ms through `Xml`, and 1.55 to 1.7 ms written as a plain listing is |

So a listing of versions misses its target of twice a plain one on this port. It runs on a worker, its page is parsed into records, and its XML is half as long again.

## ceph/s3-tests

We ran the 40 tests of `test_s3.py` whose names have `version` or `delete_marker`, apart from those of lifecycle, locks and logging. One skips itself.

| Outcome | Listener | Example store |
|---|---|---|
| Pass | 21 | 25 |
| They need multipart writes, or a body of over 4 KiB | 4 | 0 |
| 501 for ACLs, GetObjectAttributes, conditions on time or size, or conditions in DeleteObjects | 8 | 8 |
| They create their bucket again, which gives 409. Without that, one passes and one needs ACLs | 2 | 2 |
| They want `x-amz-delete-marker` on a HEAD's 404 | 3 | 3 |
| `If-Match` on a missing version gives 404. The suite marks this test as failing on AWS | 1 | 1 |

The first run found that a put into a suspended bucket must not name its null version.

## Details that the manual leaves out

These held for 0.6.0.

### Import, load and export: versions

- A key is unsettled if its rows fit nowhere among its stored versions, give one of them another location or class, or would hide a client's write. So is one that a client has deleted from during the migration.

- An export's versions keep their ids. Other rows get new ids in the order of their times, so each needs a time. Of two with the same time, the one that the file has first is the newer.

- An export's versions keep their ids. Other rows get new ids in the order of their times, so each needs a time.
- A key needs exactly one latest row, so import one inventory at a time. A later one adds what is new.
- A key is unsettled if its rows contradict its stored versions, or a client's write or delete.
- Ids above the cluster's own need a credential for every bucket.
