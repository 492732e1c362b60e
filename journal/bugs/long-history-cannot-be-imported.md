# An export's long history cannot be imported

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of imports
- **Cases:** operator/export-with-a-long-history-cannot-be-imported

## How it showed

A key with 16,000 versions of 4 KiB was exported, and the import stored none of them.

## Cause

An import holds all of a key's rows in memory, and gave up beyond 64 MiB.

## Fix

An export's versions have their ids, so they are stored in slices of 32 MiB, newest first. Each slice begins with the last row of the one before, and is stored only if that row is.

## Tests

`VersionTransferTest.anExportsLongHistoryIsStoredInSlices`.

## Cost

Each slice lists all of the key's stored versions. Other files still have the limit.
