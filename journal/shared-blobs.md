# Copies that share blobs

## The problem

Only a rename could hand a blob on. A copy between buckets was a stat and a put, and in a race with a delete 109 of 148 such copies named a blob that was already free.
Collectors inferred what was free from `before.location`, which is wrong as soon as two records share one.

## What is counted

| Option | |
|---|---|
| A count row from a blob's first copy | Costs plain puts nothing. But puts and imports may already share a location, which the leader would not know, so `frees` could name a live blob. Imports would need a way to bring counts |
| **A count row for every location, in buckets that ask for it** | Chosen. However a record came to hold a location, it is counted, and an import rebuilds the counts by putting. A put or a delete there takes a second round of reads and one more row |
| Counts by bucket | A blob that two buckets hold would be freed twice |

`BlobCounts` works from the rows that a transaction changes, and not in each kind of write, so versions need only make their codec a `Holder`. It nets a write's changes first: a rename reads no count, and a batch that moves a blob frees nothing.
The freed locations are logged beside the effect, in the same entry as the last holder's going. So "exactly once" is the log's own property, and retries and changes of leader need no code.

Counts are data, so backups and archives carry them unread. That left a trap: a backup of one bucket, or a bulk load, could bring `countBlobs` without the counts, and the first copy and delete would then free a live blob.
`Loader` now compares a sum of hashes over the holders with the same sum over the counts, in any order of rows, and refuses a store in which they differ.

`countBlobs` changes only while a bucket is empty. Counting a live bucket would need a survey like that of the totals, during which no blob of any counting bucket could be called free.

The leader cannot refuse a put of a location that it has already freed, without keeping every location for ever. The manual states that rule.

## Older collectors

A first design refused a copy unless both buckets count. That would have kept copies and uploads from every bucket that has objects today. Now the first sharing write marks its buckets, and the mark decides who is refused.

| What an older reader of a marked bucket gets | |
|---|---|
| `before.location` only where the change frees it | Right for the documented collector. But one that keeps its own map from `after` would free a live blob |
| No locations at all | Safe, but it leaks every blob and says nothing |
| **All up to the first such change, and then a refusal** | Chosen. The price is that one tenant's first copy stops an older reader of all buckets |

A sweep is refused even where it would find no record, since an emptied bucket's blobs may all live on in another. Plain listings under a pin are served as before.
The mark goes when its bucket is deleted, so an older sweep of a namesake that reuses the folder is not stopped.

A bucket that uses none of this pays one test of a flag in its account, and a third row read when a new leader first writes to it.
