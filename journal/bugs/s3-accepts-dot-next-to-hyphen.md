# S3's CreateBucket accepted a dot next to a hyphen

- **Kind:** other
- **State:** fixed
- **Found by:** a model-run reading of the manual's caveats
- **Cases:** none

## How it showed

Two tests of ceph/s3-tests neither passed nor got a 501.

## Cause

The rule for names had no such clause.

## Fix

CreateBucket refuses such a name. The other interfaces do not, so that a bucket that has one can still be used, restored and imported.

Creating one's own bucket again still gives 409. The manual has promised that, and programs that take it as a lock would break in silence.

## Tests

`S3WriteTest.aNewBucketsNameHasNoDotNextToAHyphen`.

## Cost

An S3 caller can no longer create such a bucket.
