# A batch that drops one part is refused as dropping over 10,000

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of recorded histories
- **Cases:** testing/cases/records/batch-that-drops-one-part-is-refused

## How it showed

A batch deleted an object of one part, and put an unrelated record into another bucket. It got `InvalidArgument`, which named the limit of 10,000 parts. Release 0.4.0 carries it out.

## Cause

If an upload was completed without some of its parts, `BlobMoves.loadParts` counts the object's highest part number plus one, and not its parts. It does so even after the unused parts have gone.

## Fix and test

The limit counts parts, and an object with chosen parts has just those rows read. Reading up to the highest number would have let one batch read ten million unused rows.
`UploadsTest.aBatchAcrossBucketsCountsOnlyThePartsThatAnObjectUses`.
