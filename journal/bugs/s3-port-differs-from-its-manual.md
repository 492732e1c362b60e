# Three S3 requests get another status than the manual gives

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** testing/cases/retries/s3-port-differs-from-its-manual

## How it showed

- CopyObject with `If-Match` on a missing target gets 412, not 404.
- CopyObject of an empty object that has a location gets 403, while GetObject works.
- A put that announces SHA-256, and sends only a CRC32, gets 200, not 400.

## Cause

A copy uses the native condition on its target, which does not tell a missing key from another etag. The other two were not traced.

## A fix to try

Have the leader say that the target is missing, and compare the announced algorithm with the checksum that came.
