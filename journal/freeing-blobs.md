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
