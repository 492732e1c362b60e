# The HEAD of a part was older than its index

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of recorded histories
- **Cases:** `history/head-of-a-part-is-older-than-its-index`

## How it showed

A HEAD with `partNumber` raced a put that kept the object's parts. It gave the old etag and metadata, with an index after that put.

## Cause

The headers came from a stat, and the index from the later read of the parts.

## Fix

The headers come from the record in that later read. Starting again whenever the version differs was rejected, since a busy key would starve the read. `Uploads.allParts` already keeps the record of its last page.

## Cost

None.

## Tests

`S3ConditionsTest.theHeadOfAPartShowsTheRecordThatWasReadWithIt`.
