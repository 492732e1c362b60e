# `import` brings back a null version that a put has replaced

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of imports
- **Cases:** operator/import-brings-back-a-replaced-null-version

## How it showed

With versioning suspended, a client's put destroyed a version. An earlier inventory then stored it again, with its freed blob.

## Cause

The import knew of removals only by tombstones, and a put leaves none.

## Fix

A row is kept out if it is older than a null version that the file does not list, unless that version is from before the migration. This also covers a put from before the bucket kept versions.

## Tests

`VersionTransferTest.aNullVersionThatAClientHasReplacedStaysGone`.

## Cost

Such a key is unsettled until an inventory lists the put.
