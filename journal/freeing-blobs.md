# Freeing blobs in the example store

**Problem.** A store must free each displaced blob once. With a stat before each put, eight racing writers leaked 612 of 800 blobs, and
freed 156 twice.

| Option | |
|---|---|
| The writer frees what `returnPrevious` names | Leaks when the writer dies or the outcome is unknown |
| The collector follows the stream; the writer writes the blob, then puts | Leaks the blob of a put that never happened. Sweeping by age can delete one whose put is only slow |
| **A record first, then the blob, then a rename** | Chosen. Abandoning an upload and committing it are writes to one key, so the log decides between them, and no clock can lose data. It costs a second write and a stat |

The first sweep listed the blobs, took a snapshot, and followed the stream from that snapshot. `ObjectStoreExampleTest` found two leaked
blobs. A blob that is made after the listing and displaced before the snapshot is seen by neither. The stream now starts from before the listing.

## Since format level 3

The pending record was an object under `.uploads/`, which any caller could list or delete. It is now a part of an open upload, and the collector deletes only what `frees` names.
The order is the same: the record, then the blob, then the commit. The example lost its commit of several objects at once, since a batch cannot complete uploads.
A second bucket for pending records would have kept that, but they would still have been objects, and billed as such.

When the tests were moved over, one failed because two of them gave blobs in different buckets the same name. Counts span the cluster, so the blob was never freed.
