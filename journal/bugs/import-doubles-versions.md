# `import` stores a version twice

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of imports
- **Cases:** operator/import-doubles-versions-that-clients-wrote, operator/import-hides-an-object-behind-a-copy-without-data

## How it showed

An inventory of 20 versions that clients had written left 40, and doubled the bill. If the store's clock was a second ahead, the copy became the object, with no location or headers.

## Cause

A row matched a version only if their times were equal to the millisecond. A listing has whole seconds and another clock.

## Fix

Versions are [matched as plain records are](../one-planner-for-imports.md#matching). A row that may be of a stored version is never added.

## Tests

`VersionImportModelTest.aStoreThatRecordsItsWritesMigratesWithNothingUnsettled` and `VersionTransferTest.aRowWithAStoredVersionsBytesAndAFarTimeIsNeverAdded`.

## Cost

See [the design](../one-planner-for-imports.md#cost).
