# An invented etag makes files unreadable

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of analytics jobs
- **Cases:** `engines/invented-etag-makes-files-unreadable`

## How it showed

After an import without etags, S3A's reads failed with `RemoteFileChangedException`.

## Cause

An unknown etag was served as `""`, which S3A sent to Quarry in `If-Match`.

## Fix

HEADs and listings leave an unknown etag out, and a proxied HEAD goes to Quarry. Declining the page was rejected, since Quarry cannot continue a listener's listing.

## Cost

A program that expects an etag in every entry finds none for such a record.

## Tests

`S3ReadTest.noEtagIsInvented`.
