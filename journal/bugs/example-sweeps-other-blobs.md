# The example's sweep deleted blobs that it had not named

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of untried leads

## How it showed

An old store kept two buckets' blobs in one folder, with names like `blob-17`. One bucket migrated, and the first sweep deleted the other's blobs.

## Cause

The sweep took every file named `blob-*` for its own.

## Fix

The store's names begin with a UUID that is derived from its cluster and bucket, and the sweep lists only those. Matching the old form, `blob-` and a UUID, was rejected, since any other store might choose it too.

## Cost

Blobs that the example of 0.4.0 named are now freed only through the change stream, like migrated ones. One that the stream misses is leaked.

## Tests

`ObjectStoreMishapsTest.aSweepDeletesOnlyWhatThisStoreNamed`.
