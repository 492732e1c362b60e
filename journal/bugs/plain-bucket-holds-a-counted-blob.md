# A blob was freed while a bucket without `countBlobs` held it

- **Kind:** lost data
- **State:** fixed
- **Found by:** a model-run review of birth tokens

## How it showed

A program stats a record in a bucket with `countBlobs`, and puts its location into a bucket without. A later delete or overwrite of the first record announced the blob as free.
So did an import into a counting bucket, of locations that a plain bucket held.

## Cause

A put into a plain bucket read no count, and the leader searched plain buckets only for [a tenant's locations](../tenants-locations.md).

## Fix

No option was timed.

| Option | |
|---|---|
| Each free waits for a search of the plain buckets | It covers every order of writes, and deletes code. But beyond some 50 million plain locations the filter clears few blobs, so every mixed cluster would free space late |
| A plain put marks the count, so that only that blob waits for a search | No write is refused, but the plain bucket's collector could still free a blob that the counting bucket holds |
| Each plain put looks its location up, in every cluster | A second round of reads on the default write path |
| **The same lookup, only in a cluster that has counts** | Chosen, as `UncountedHolders`. The write is refused, as a copy already was |

A new leader looks every location up until one seek in the store has found no count, and again from the first count that it writes. Nothing new is logged, so this needs no format level, and 0.5.0's manual already forbade such puts.

A count that a tenant brought refuses nothing, or a tenant could block other buckets' puts by guessing their locations. The search protects those blobs.
An import sends no token, so nobody has called its locations new. Its counts now get the tenants' mark, also in a load into a new cluster.

A writer that puts a location into a plain bucket first, and then calls it new in a counting one, breaks [the assumption of birth tokens](../birth-tokens.md#what-cannot-be-closed). `check-blobs` finds those records, and the ones that earlier releases accepted.

## Cost

In a cluster that counts blobs, a plain put with a new location takes a second round of reads. Imported blobs have [the costs of a tenant's](../tenants-locations.md#cost): each leader searches the plain buckets, and some frees come later.

## Tests

In `BlobGuardTest`: `noPutGivesACountedLocationToAPlainBucket`, the two tests of a cluster's first count, and `anImportedBlobIsAnnouncedOnlyIfNoPlainBucketHoldsIt`. The model in `BlobLivesTest` makes such puts too.
