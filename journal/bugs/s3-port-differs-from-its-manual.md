# Three S3 requests get another status than the manual gives

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** testing/cases/retries/s3-port-differs-from-its-manual

## How it showed

- CopyObject with `If-Match` on a missing target gets 412, not 404.
- CopyObject of an empty object that has a location gets 403, while GetObject works.
- A put that announces SHA-256, and sends only a CRC32, gets 200, not 400.

## Cause

A copy uses the native condition on its target, which does not tell a missing key from another etag.

## Fix

The leader tells an S3 copy that its target is missing. Under an older leader, a stat does.
The copy of an empty object was refused so that it would not share a blob. It now gets no location, though a leader of 0.4.0 or earlier cannot do that, and the copy then still gets 403.
Any checksum used to satisfy any announced algorithm. The two are now compared.

## Tests and cost

`SharedSdkIdsTest` and `S3SignatureTest`. Under an old leader, a copy whose `If-Match` fails takes one more read.

## What remains

Nothing. The 403 needed a leader of 0.4.0, which [no longer runs beside this release](../only-the-previous-release.md).
