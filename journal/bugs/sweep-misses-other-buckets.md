# A sweep deleted a blob that another bucket held

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the example store and versions
- **Cases:** objects/sweep-deletes-a-blob-that-another-bucket-holds

## How it showed

A record was moved to a bucket to which the store had written nothing. A sweep deleted its blob, and a GET gave 500 once the record was moved back.

## Cause

`Collector.sweep` looked for holders only in buckets that have a folder. It also skipped a bucket that had been removed since the snapshot, though its records might have moved on.

## Fix

It walks every bucket of the snapshot, and takes each one's versioning from there too. It stops if its credential does not see all buckets. A sweep now reads the records of buckets that the store never wrote.

## Test

`ObjectStoreMishapsTest.aSweepKeepsWhatOnlyAnotherBucketHolds`.
