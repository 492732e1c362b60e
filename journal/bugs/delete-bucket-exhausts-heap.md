# Deleting a full bucket exhausted the leader's heap

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of writes
- **Cases:** writes/delete-bucket-exhausts-leaders-heap

## How it showed

With many other writes in flight, 300 `deleteBucket` calls on a full bucket ended the leader with `OutOfMemoryError`. The client's
retries then ended its successor.

## Cause

Each call copied one more key of the bucket than the leader held writes for, in any bucket: up to 131,072 keys. The memory was charged
afterwards, so up to 128 threads did so at once.

## Fix

`ObjectSearch` starts once the deletion has its bucket's lock. It reads one key, and reads more, 256 at most, only while every key so
far has a pending delete.

## Tests

`WriteWeightTest.deletingAFullBucketReadsFewKeysHoweverManyOtherWritesAreHeld` and `deletingABucketLooksPastAnyNumberOfPendingDeletes`.

## Cost

A deletion reads after the bucket's earlier writes are decided, and no longer beside them.
