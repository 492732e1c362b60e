# Undoing a mass delete took a later bucket's rules for blobs

- **Kind:** lost data
- **State:** fixed, before any release had it
- **Found by:** [a model-labelled review](../review-of-the-release-candidate.md) of [the first fix](undone-delete-loses-blobs.md)

## How it showed

`export --deleted` left out `countBlobs` if it was turned off once the bucket was empty. It left out the mark of shared blobs too,
if the bucket was removed and made again, and one key was then put and deleted there.

Imported from such a file, the objects are not counted, and nothing asks for `--blobs-kept`. Deleting a copy can then free a blob that is in use.

## Cause

The export took the bucket's rows from just before the first removal after the last chosen delete. They could describe other objects than the chosen ones.

## Fix

- The bucket's rows are also held back while `countBlobs` differs from its value at the chosen deletes.
- Deletes under both values are refused, since no bucket can hold both kinds of object. The message names the `--until` and the `--index` that separate them.
- The mark is never removed after a chosen delete.

## Tests

`ObjectModelCopiesTest.deletedObjectsKeepTheRulesForTheirBlobsWhateverBecameOfTheBucket`. Its three assertions all failed without the fix.
