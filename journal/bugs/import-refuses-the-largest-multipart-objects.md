# `import` refused an object with very many parts and long locations

- **Kind:** other
- **State:** fixed
- **Found by:** [a model-labelled review](../review-of-the-release-candidate.md#the-last-commits), on a real cluster

## How it showed

An upload of 10,000 parts with locations of 1 KiB was completed, deleted and exported. The import reported its row as bad, and exited with 2:
`the batch's keys and its old and new records come to more than 12 MiB; split it up`. The other rows were stored, and the file still had every part.

| 10,000 parts, with etags of 32 bytes | Longest location that was imported | Shortest that was refused |
|---|---|---|
| With `countBlobs` | 320 bytes | 400 bytes |
| Without | 700 bytes | 1,024 bytes |

## Cause

An upload stores each part in a write of its own. The import stored them all in one put, which is held to a batch's limit.

## Fix

If a put of over 1,000 parts is refused by itself, `Uploads.putInSteps` stores the parts in an upload. The same put follows, with the upload's id in place of the list, and ends the upload.
So the object keeps its time, and the import's conditions are tested as for any other row. The log gets the same effects as from `complete-upload`, so there is no new format or field.

## Rejected

A higher limit for such a put would make entries of 28 MB, which every listener must hold at once. Giving `complete-upload` a time and a condition on tombstones would repeat most of a put.

## Cost

Such an object takes a write for each part, and counts towards a quota beside the object that it replaces.
The first form of this fix [left its upload behind](import-leaves-its-upload-behind.md). A leader of 0.4.0 still refuses the row.

## Tests

`ObjectModelCopiesTest.anObjectWithTheMostPartsAndLongLocationsCanBeImported`, and `OpenUploadPutTest`.
