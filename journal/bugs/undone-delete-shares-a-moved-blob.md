# Undoing a mass delete brought back a key that a batch had moved

- **Kind:** lost data
- **State:** fixed
- **Found by:** [a model-labelled review](../review-of-the-release-candidate.md#the-last-commits), on a real cluster

## How it showed

A job commits with a batch that deletes `tmp/a` and puts its location under `out/a`. If that happened during a mass delete, `export --deleted` included `tmp/a`.
After the import two records named one blob, in a bucket that was not marked as sharing blobs. A data layer frees such a bucket's blob at any delete, so cleaning up `tmp/` would destroy `out/a`.

## Cause

The export knew a move only by `moved_to`, which only a rename has. [The example's collector](example-collector-frees-a-moved-blob.md) once made the same mistake.

## Fix

`BatchMoves` pairs a delete with a put of its location under another key, if both have the same log entry, bucket, credential, size and etag. The export treats the pair as a rename.

The log does not show where a batch ends within an entry. So a bucket that is marked as sharing blobs is left alone: there, a copy can be in one entry with an unrelated delete of its source, which must come back.
Setting that mark in the export would also have been safe, but it shuts out the bucket's older programs for good.

That rule alone missed moves made of two writes, and could mistake two writes for a move. [The export now refuses until the operator decides](undone-delete-guesses-moves.md).

## The runbook

Step 5 said to make the data layer skip "those deletes". But a counted blob is announced free wherever its last reference goes. In the test, that was an ordinary overwrite of a copy in another bucket, after the mass delete.
The step now covers every `frees` up to the last import, in all buckets, as the guide to blobs already did.

## Tests

`ObjectModelCopiesTest.anUndoneDeleteSharesNoBlobWithTheKeyThatABatchMovedItTo` failed without the fix. `BatchMovesTest` has several writes in one entry.
