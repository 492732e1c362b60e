# Delta's `VACUUM` deletes the log of a table at a bucket's root

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to the connector
- **Cases:** vacuum-of-a-table-at-the-root-deletes-its-log

## How it showed

With `delta.enableFastS3AListFrom`, which the manual of 0.4.0 advised, `VACUUM` of a table at `s3a://lake/` deleted its first commit file.

## Cause

`DeltaListing`, which [makes that setting harmless elsewhere](advised-delta-setting-deletes-the-log.md), does not recognise Delta's request when its prefix is empty.

## Fix

A listing is Delta's if it has a key to start after, even an empty one, and no delimiter. The first fix also matched that key against the prefix, which was a needless guess: S3A's own requests never have such a key.

## Test

`ConnectorTest.deltasOwnListingShowsNothingOfASubdirectory`. The fix costs nothing.
