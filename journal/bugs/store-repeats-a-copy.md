# The example store applied a retried copy over a later put

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the example store and versions
- **Cases:** objects/retried-copy-between-buckets-undoes-a-later-put

## How it showed

A copy between buckets was committed, and its answer was lost. Its source was replaced, and its target was put. The SDK's retry then got 200, and undid that put.

## Cause

The retry key covered the record and the MD5 that the attempt had read from the source. With another source, the leader saw a new write. UploadPartCopy did the same.

## Fix

`StoreObjects.copy` derives the key from the request alone. The keys of puts and parts are unchanged. A copy whose attempts reach both a store of 0.6.0 and a later one has two keys.

## Test

`ObjectStoreRetriesTest.aRetriedCopyWhoseSourceHasChangedUndoesNoLaterPut` and `norDoesTheRetriedCopyOfAPart`.
