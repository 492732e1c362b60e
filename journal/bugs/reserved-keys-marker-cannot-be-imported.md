# An export with a marker on the listing mark's key cannot be imported

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of writes
- **Cases:** writes/export-with-a-reserved-keys-marker-cannot-be-imported

## How it showed

A client put and deleted the key under which imports keep the time of listings. The import of the export then exited with 2, and stored none of its versions.

## Cause

Every marker of that key was a bad row, since in a plain bucket it would raise the mark.

## Fix

A versioned bucket takes it, since there a marker is stored as a version.

## Tests

`VersionTransferTest.theKeyOfTheListingsMarkHasMarkersLikeAnyOther`.

## Cost

None.
