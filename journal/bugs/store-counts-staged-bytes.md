# The example store counted bytes that it had not stored

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the example store and versions
- **Cases:** objects/store-bills-bytes-and-classes-that-nobody-stored, objects/store-refuses-writes-that-fit-the-quota, objects/store-refuses-a-chunked-put-that-a-node-takes

## How it showed

A put that was cut after 1,000 bytes was billed as 1 GiB for an hour. A GLACIER upload was billed in STANDARD while its part arrived. A put that shrank an object was refused by a quota. A put of unstated length got 411.

## Cause

The hidden part that holds a new blob had the declared length, from before the first byte until after the commit.

## Fix

That part has size 0, and a put of its location commits the object. [The options and costs](../staging-a-blob.md) have their own entry.

## Test

`ObjectStoreLimitsTest.bytesAreBilledOnceAndOnlyFromTheirCommit`, `aWriteIsRefusedExactlyIfItWouldExceedTheQuota`, which is a seeded model, and `aPutNeedNotStateItsLength`.
