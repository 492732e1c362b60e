# Undoing a mass delete lost parts and the bucket's properties

- **Kind:** lost data
- **State:** fixed, before any release had it
- **Found by:** [following the runbook](../deploying-by-the-manual.md), model-labelled

## How it showed

1. Every object of the example store is made of parts. After 150 were deleted, step 4 restored none, and the sweep of step 5 deleted all 100 blobs.
   A table below the steps said that such rows are bad, but nothing said to stop.
2. A removed bucket came back without `countBlobs`, its mark of shared blobs, its owner and its quota. The import exited with 0, and did not ask for `--blobs-kept`.
   Deleting a copy in another bucket then reported the blob as free, although the restored object referred to it.

## Cause

The replay for `export --deleted` skipped every row that is neither a bucket nor an object.

## Fix

`DeletedObjectRows` chooses which changes of those rows to replay.

- Removals of parts are ignored. An upload's id is never reused, and its part set names the parts that the object used.
- The bucket's rows stay as they were just before the first removal that follows the last chosen delete.
  Taking them at the archive's end would miss a removed bucket. Ignoring every removal would give a bucket the settings of an earlier bucket with its name.

If the chosen deletes lie in two buckets of one name, the export has the later owner, quotas and settings. `countBlobs` and the mark of shared blobs [needed a second fix](undone-delete-takes-later-blob-rules.md).

## Tests

`ObjectModelCopiesTest.undoneDeletesKeepTheirPartsAndTheirRemovedBucketsProperties`. By the runbook, 150 of 150 objects were readable after step 5, and deleting them again freed all 100 blobs.

## Cost

The export now sorts the parts of every bucket, as the export of one bucket does. That was not measured.
