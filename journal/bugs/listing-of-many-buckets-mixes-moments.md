# A listing of over 10,000 buckets mixes moments

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of recorded histories
- **Cases:** history/list-of-many-buckets-mixes-moments

## How it showed

One reply gave a set of buckets that never existed.

## Cause

`BucketListing` and `Buckets.list` joined unpinned pages.

## Fix

If the first page is not the last, both ask again from the start, for one page of up to 100,000. The node encodes that page in parts, and S3 parses it one bucket at a time, so it takes under 8 MB.
Past that, or at a node before 0.3.0, the Java client lists from a snapshot. S3 refuses, as it did.

A pin for every long listing would let any caller use up its credential's pins, and fails on a node that is short of disk. Reading all pages twice and comparing them misses a bucket that comes and goes, and never ends under steady change.

## Tests

`QuarryClientTest.bucketsAreListedAtOneIndex`, `S3ReadTest.fortyThousandBucketsAreListedWithOrWithoutPages` and `ListingTest.oneLongPageHoldsMoreBucketsThanTheUsualOne`.

## Cost

With over 10,000 buckets, the first 10,000 are read twice.
