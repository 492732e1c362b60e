# A repeated `import` turns `countBlobs` back on

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of imports, first by reasoning

## How it showed

An import made an empty bucket with `countBlobs`, and an operator turned that off. The same import turned it on again, with no report.

## Cause

`BucketConfigWriter.prepareSharing` gave `countBlobs` to any empty bucket that lacked it, so that a bucket can be made before its import.

## Fix

Counting marks a bucket for good, and turning it on and off takes two changes of its configuration. If a bucket shows both, the import stores no object, and names the `update-bucket` command that lets it go on.

## Cost

A marked bucket that never counted, and was configured twice, needs that command too.

## Tests

`ImportOrderTest.aRepeatedImportLeavesCountBlobsOff`.
