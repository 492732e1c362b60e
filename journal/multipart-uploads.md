# Multipart uploads

## The problem

With parts as keys, S3 listed 10,001 internal keys, completing took 11 batches and was billed twice meanwhile, and the documented collector would have freed every live part.

## The design

An upload is one row with its parts' count and size, and only that row counts towards totals, quotas and bills. Parts lie by upload id and never move. Completing deletes the upload's row and puts an object that names the id, so the bytes pass over in one entry.

| Question | Choice | Rejected on paper |
|---|---|---|
| How does a completion check 10,000 etags? | The upload's row has a sum of hashes of its parts' numbers and etags. A request thread adds up the same for the request. If they agree, the deciding thread reads no part. Only a completion that leaves parts out reads them | Always reading them, which stalls every other write. A list in the upload's row, which each part would rewrite |
| How does a ranged read find its parts? | A worker adds up the sizes of at most 10,000 small rows | A table of offsets. Completing would have to read every part to make it |
| Whose are the parts? | The cluster's, with a count of the objects that hold them | The bucket's: a copy elsewhere may outlive that bucket |
| Who removes them? | The leader, 128 in each write and four writes at once. The write that drops the last holder logs a row, and each step moves it on with its deletes | In the same write, which may weigh more than an entry can |
| Does a pending removal block deleting its bucket? | No, so its changes may name a bucket that is gone | Blocking, after which a bucket that lists nothing is "not empty" |
| How are keys with zeros ordered before the id? | Each byte is stored with 1 added, since UTF-8 has no 0xFF | Escaping, which doubles the longest key past what a listener's page takes |

A scan's page carries the open uploads of its stretch, so a mirror needs no second scan to bill them. That is why a key may have only 1,000: a page cannot end among them.
A restore starts its versions above every upload's id, since an id that was given out again would adopt the old parts.

## What a review found

The manual's way to change a class is to stat, and put the record back. A program that knows nothing of parts put back a record with no data, and the leader then freed every part.
A put with the old size and etag and no data now keeps the parts. Refusing every put without data would also have refused stores that never name any.

## Times

One voter, through JSON, on a machine with a load average of about 100. Each was run twice, and the first includes the JIT's warm-up.

| 10,000 parts | ms |
|---|---|
| Completing with every part, against 9 with three parts | 72, 19 |
| Completing with all but one | 158, 75 |
| The first page of 1,000 parts | 37, 7 |
| From deleting the object until the stream has freed every part, once | 290 |

We did not measure how much of the second row holds up the deciding thread. It builds a map of all the parts there, so it is the one to improve.

## Planted bugs

The simulator's `ModelUploads` recognises each part by its size, since the stream shows none. These faults were planted one at a time, here and in [the counts](shared-blobs.md) and [totals](bucket-totals.md#logging-totals-rarely).

| Fault | Seeds that failed |
|---|---|
| A blob or a set of parts is freed with one holder left. The fault rig's `BlobRaces` caught it too, in a run of 12 s | 12 of 60 |
| Removing the unused parts takes the used ones too | 10 of 60 |
| A new leader does not look for pending removals | 0 of 60, and 3 of 300 |
| An older reader of changes is not refused | 1 of 60 |
| A new leader forgets the totals that were not logged | 4 of 60 |

The simulator's uploads have at most three parts, so a removal there is one step. `UploadsTest` covers 79 steps across ten changes of leader.
