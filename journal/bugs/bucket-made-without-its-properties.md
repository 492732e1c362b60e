# A bucket was made without its `countBlobs`

- **Kind:** lost data, seen only in the simulator
- **State:** fixed before any release had it
- **Found by:** `SeedsTest`, at seed 3116 of `6d1b077f`

## How it showed

In a run that raised the format level, a bucket was created with `countBlobs`, and had no such property. A later copy into another counting bucket was refused.

## Cause

Below level 3, `BucketAttachments.create` ignored the first properties, and relied on the node having refused the request. A real node does so in `ClusterLevel`, by the same applied level, so we know no way to
reach this there. The simulator has no such gate, and sends new requests as soon as the raise has committed, which can be before the leader has applied it.

## Fix

The write now refuses with `UNAVAILABLE` what it cannot store. The simulator is unchanged, and the seed passes. `BucketUsageTest` has a case for it.
