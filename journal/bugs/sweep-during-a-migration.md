# A sweep deleted the blobs that a migration kept

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the example store and versions, as a lead

## How it showed

An object was deleted during a migration, the store swept, and an import then gave a row the same location. The record named a deleted file.

## Cause

The leader keeps such blobs in parts of no object, which no listing of a snapshot shows.

## Fix

A sweep asks every bucket whether dropped blobs wait, before its snapshot and just after. If any do, the collector follows the stream without saving its cursor, and sweeps once that migration is finished. That costs two reads for each bucket.

That read cannot be pinned. So a blob is still missed if its bucket's first drop, an import that names it and `migration finish` all fall between the two questions, with the snapshot after the drop.

## Test

`ObjectStoreMishapsTest.aSweepWaitsForAMigrationThatKeepsBlobs`.
