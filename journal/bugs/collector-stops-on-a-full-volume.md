# The example's collector freed nothing on a full volume

- **Kind:** hang
- **State:** fixed
- **Found by:** independent model-run testing of the example store and versions
- **Cases:** objects/collector-never-frees-a-full-volume

## How it showed

All 1,022 objects on a full volume were deleted, and all their blobs stayed, also after a restart.

## Cause

The cursor could not be saved, so the collector read the same page for ever, and never reached the deletes. One file that could not be deleted did the same.

## Fix

It warns, and goes on from the cursor in memory. It tries a resisting file again in each round, and saves the cursor only when none is left, so a restart forgets nothing.

## Test

`ObjectStoreMishapsTest.aCursorThatCannotBeSavedStopsNoDelete` and `norDoesABlobThatCannotBeDeleted`.
