# A blob is freed while a bucket without `countBlobs` holds it

- **Kind:** lost data
- **State:** open
- **Found by:** a model-run review of birth tokens

## How it shows

A program stats a record in a bucket with `countBlobs`, and puts its location into a bucket without. A later delete or overwrite of the first record announces the blob as free.

## Cause

A put into a plain bucket reads no count, and the leader searches plain buckets only for [a tenant's locations](../tenants-locations.md).

## Why it is not fixed

Neither cure was built or timed.

| Cure | Cost |
|---|---|
| Each plain put looks its location up among the counts | A second read for each put with a location, in any cluster that counts blobs |
| Each free waits for a search of the plain buckets | Every plain record is read after each election, and frees wait for that |

`quarry-meta check-blobs` finds such records while the counted one still stands.

## Tests

This was found by reading. [A test of it](blob-guard-tests.patch) has not been run.
