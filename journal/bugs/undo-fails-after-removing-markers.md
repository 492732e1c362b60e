# The undo of a mass delete fails once the markers are removed

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of imports
- **Cases:** operator/runbook-cannot-undo-deletes-in-a-suspended-bucket

## How it showed

In a bucket with suspended versioning, the runbook brought back none of 10 objects. A key was also refused for a client's delete if an import had stored its marker before the bucket kept versions.

## Cause

Every tombstone counted as a delete that might have destroyed the very version in the row.

## Fix

A tombstone now says [what its key's deletes have removed](../one-planner-for-imports.md#what-a-delete-has-removed). An import's own marker is compared by its time.

## Tests

`VersionImportModelTest.theRunbookUndoesAMassDeleteWithNothingUnsettled`, `VersionTransferTest.aKeyThatEndsInAMarkerGetsItsHistoryOnceTheBucketKeepsVersions` and `DeleteTrackingTest.aTombstoneSaysTheMostThatItsKeysDeletesHaveRemovedForGood`.

## Cost

See [the design](../one-planner-for-imports.md#cost).
