# `import` takes a bucket that a restore lost for new

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of imports, first by reasoning

## How it showed

After a backup, a bucket was filled from a listing, and a client deleted one of its keys. In the cluster that was restored from that backup, the same listing brought the key back, with no report.
Its data may have been freed. A bucket that the backup held refuses such a row.

## Cause

A backup carries `removed-buckets/since`, the time from which the cluster knows every removed bucket. A restore also removes all buckets that were made after the backup, and cannot know their names.

## Fix

`Loader` drops that setting, so the restored cluster's first entry logs its own time. A file from before then fills no new bucket, as after an upgrade to format level 3.

## Cost

A restored cluster needs `--as-of` or `--revive` for each first load of a file without a time. A cluster that an earlier release restored keeps its old claim.

## Tests

`MigrationTest.aBucketThatWasMadeAfterTheBackupIsNotNewToTheRestoredCluster`.
