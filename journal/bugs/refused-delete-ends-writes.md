# A refused DeleteBucket ended the example store's running writes

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the example store and versions
- **Cases:** objects/refused-bucket-delete-breaks-running-uploads

## How it showed

DeleteBucket got 409, and a part that was under way got 500.

## Cause

The store aborted its hidden uploads whenever the bucket had no record, though a caller's open upload kept the bucket.

## Fix

It aborts them only if nothing else keeps the bucket: no record, no caller's upload, and for a tenant no owner or quota. A write that is ended so gets 503.

## Test

`ObjectStoreLimitsTest.aRefusedDeleteOfABucketEndsNoWrite`.
