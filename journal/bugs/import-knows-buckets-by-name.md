# `import` confuses two lives of a bucket

- **Kind:** lost data
- **State:** narrowed
- **Found by:** independent model-run testing of imports and the archive
- **Cases:** transfer/repeated-import-revives-a-removed-bucket, archive/own-export-gives-a-new-bucket-the-old-owner

## How it showed

- A repeated import brought back an empty bucket that had been removed.
- An export of a removed bucket gave its owner, quota and policy to somebody else's new bucket of that name.

## Cause

- `DeleteTracker.onBucketDeleted` does not note the removal of a bucket from which no key was ever deleted.
- `ChunkWriter.findDeletedBuckets` asks about a removal only if the name is missing now.

## Fix

- The leader notes every removal of a bucket.
- The cluster's own export gives nothing to a name that was removed after its index, even if another bucket has the name now.
- A bucket with another creation time than the file's is another bucket. It takes the rows of an own export only if it already has the same owner, quotas, settings and `countBlobs`. So a program that makes its bucket again does not force the operator to use `--revive`.
- A file from elsewhere gives no properties to such a bucket unless the bucket's deletes are tracked, which they are not after a removal.
- Quotas are set last, and only if the bucket is still the one that the import found or made.

Testing of that fix found four more ways into a later bucket of the name:

- The bucket was removed and made again while the import ran, which a SIGSTOP of `import` shows. Removals were looked for only at the start. Now each row is checked against them, as against its key's deletes.
- Somebody took the name after the import had found it free, and the import took `BucketAlreadyExists` for success. Now it checks such a bucket like one that it found.
- `--revive`, which vouches only for the data, skipped the comparison of properties, so the later bucket got the objects and the old owner. Now an own export is compared with it too.
- With `--revive` the import does not follow the log, so it missed a bucket that was made again while it ran. Now it tracks deletes there too, checks the bucket before each chunk, and makes each put of an own export conditional on that tracking, which a removal ends.

## Tests

`ImportIntoLaterBucketTest`, `ObjectModelCopiesTest.anExportGivesNothingToALaterBucketOfTheSameName`, and `UndoModelTest`. `DeleteTrackingTest` required that a removed empty bucket be new again, which was the bug, and now requires the opposite. One test each in `ImportOrderTest` and `MigrationTest` removed a bucket to get an unused name, and now takes another name.

## Cost

A bucket that is removed and made again needs a migration before an import, even if it never had a key. The filter of removed names fills sooner. An import reads each existing bucket's properties once more.
`--revive` of an own export may begin and finish a migration. A bucket's first delete during a chunk leaves the rest of that chunk for another run.

## What remains

A removal under a leader of 0.4.0 is not noted if no key was ever deleted from the bucket.

`OldReleaseBugsTest.anEmptyBucketThatAnOldLeaderRemovedIsNotImportedAgain` is expected to fail.
