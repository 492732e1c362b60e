# `import` refuses an object with very many parts and long locations

- **Kind:** other
- **State:** open
- **Found by:** [a model-labelled review](../review-of-the-release-candidate.md#the-last-commits), on a real cluster

## How it shows

An upload of 10,000 parts with locations of 1 KiB was completed, deleted and exported. The import reported its row as bad, and exited with 2:
`the batch's keys and its old and new records come to more than 12 MiB; split it up`. The other rows were stored, and the file still had every part.

| 10,000 parts, with etags of 32 bytes | Longest location that was imported | Shortest that was refused |
|---|---|---|
| With `countBlobs` | 320 bytes | 400 bytes |
| Without | 700 bytes | 1,024 bytes |

## Cause

An upload stores each part in a write of its own. The import stores them all in one put, which is held to a batch's limit.

## A possible fix

The import could make an upload of such a row. Completing an upload would then have to keep a given time, and take the import's condition on tombstones.

## Tests

`ObjectModelCopiesTest.anObjectWithTheMostPartsAndLongLocationsCanBeImported` is expected to fail.
