# `import` confuses two lives of a bucket

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of imports and the archive
- **Cases:** transfer/repeated-import-revives-a-removed-bucket, archive/own-export-gives-a-new-bucket-the-old-owner

## How it showed

- A repeated import brought back an empty bucket that had been removed.
- An export of a removed bucket gave its owner, quota and policy to somebody else's new bucket of that name.

## Cause

- `DeleteTracker.onBucketDeleted` does not note the removal of a bucket from which no key was ever deleted.
- `ChunkWriter.findDeletedBuckets` asks about a removal only if the name is missing now.
