# `import` passes a latest row that is not the latest version

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of imports
- **Cases:** operator/import-passes-a-latest-row-that-is-not-latest

## How it showed

The old store undid a delete by removing its marker. The import of the next inventory exited with 0, and the key stayed missing. By reading, the undo of a delete from before versioning passed over a hidden object in the same way.

## Cause

A key counted as done once all its rows were stored, whatever lay above them.

## Fix

A version above the latest row must be provably later than the file. Otherwise the key is unsettled, and the message says to delete that version by its id.

## Tests

`VersionImportModelTest.filesInAnyOrderLeaveNoKeyWrongInSilence` and `VersionTransferTest.aDeletedObjectIsNotPassedOverForAMarkerOnItsKey`.

## Cost

A file without a time no longer passes a key that has a later version. It needs `--as-of`.
