# A cluster's own export brings back a deleted bucket

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of import and export
- **Cases:** import5/own-export-revives-bucket

## How it showed

An import made again a bucket that had been deleted since the export, said nothing of it, and exited with 0.

## Cause

Buckets were made before the change stream was read, and only the deletes of keys were noted.

## Fix

`ChunkWriter` looks up the buckets that only the cluster's own exports name, and then reads the stream. One that is missing, and was or may have been deleted after the export, is not made, and its rows are unsettled.
An export of deleted objects has an index after the bucket's delete, so it still brings the bucket back.

## Tests

`ImportOrderTest.theClustersOwnExportDoesNotBringBackADeletedBucket`.

## Cost

One more read for each bucket of such an export. Bringing the bucket back takes `--revive`.
