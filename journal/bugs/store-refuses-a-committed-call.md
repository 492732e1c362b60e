# The example store told a retry that its committed write had failed

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the example store and versions
- **Cases:** objects/store-tells-a-retry-that-its-write-failed

## How it showed

After a lost answer, a put ended with 403 `QuotaExceeded`, a completion with 404 `NoSuchUpload`, and a copy with 404 `NoSuchKey`. All three had been committed.

## Cause

The store refused before the leader had seen the SDK's id.

## Fix

Before such a refusal, `StoreRetries.confirm` sends a write that must fail, under the call's key. If the leader knows the key, the caller gets 504. If not, the leader remembers the refusal, so an attempt that is still under way cannot commit either.

Answering 504 to attempts that are numbered as retries would have been cheaper. But the CRT client numbers each as the first, and that would not stop a slow first attempt.

Such a refusal costs one log write. A put's key covers its MD5, so the store first reads the refused body, and drops it.

## Test

The four tests of `ObjectStoreRetriesTest` whose names begin with `aCommitted`, and `aCopyThatWasToldSoIsNeverCommitted`.
