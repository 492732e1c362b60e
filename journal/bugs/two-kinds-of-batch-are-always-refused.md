# Two kinds of valid batch are always refused

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the write path
- **Cases:** testing/cases/core/batch-of-copies-is-refused-for-ever, testing/cases/core/high-part-number-counts-as-many-parts

## How it showed

- With a heap of 256 MiB, a batch that copied one inline object over 1,000 others got 503 at every attempt, on an idle cluster.
- A batch that deleted two objects of two parts each, and put an unrelated blob into another bucket, was refused for dropping over 10,000 parts.

## Cause

- `Decider.chargeCopies` refuses a write while `OldRecordBytes` is full, even if the write's own reads have filled it.
- `BlobMoves.loadParts` takes an object's highest part number, plus one, for its number of parts if its upload had an unused part.

## Fix

A write's own reads no longer count against its copies, as they already did not against its further reads. The other batch has [a file of its own](batch-that-drops-one-part-is-refused.md).

## Test

`RangeMemoryTest.aBatchIsNotRefusedForTheRoomThatItsOwnReadsTake`.
