# An older inventory hides a versioned object

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of imports
- **Cases:** operator/older-inventory-hides-a-versioned-object

## How it showed

An inventory that was imported after a later one put back a marker and a version that the store had removed, and exited with 0.

## Cause

The planner for versions raised the mark of the bucket's latest listing, and never read it.

## Fix

Both kinds of bucket ask `Veto`. No row is added to a stored key if both it and its file are older than that mark.

## Tests

`VersionImportModelTest.filesInAnyOrderLeaveNoKeyWrongInSilence`.

## Cost

An older inventory no longer adds history to keys that a later one has stored.
