# A bad sector in a small file that it does not need stops a rescue

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to rescues
- **Cases:** rescue/bad-sector-in-a-needless-file-stops-the-rescue

## How it showed

With an unreadable sector under `quarry-meta.committed` or RocksDB's `CURRENT`, `backup --data-dir` printed only `Input/output error`.
In a unit test, it also refused the folder of a node that had stopped just after setting its `identity` aside.

## Cause

The rescue did without those files if their bytes were wrong, but not if the read failed. It took a missing `identity` for a folder of something else.

## Fix

An unreadable note counts as none, with a warning, so fewer entries count as committed. An unreadable `CURRENT` counts as a damaged one. `damaged/identity` marks a node's folder too.

## Cost

None.

## Tests

`ManifestRepairTest.aRescueDoesWithoutSmallFilesThatCannotBeRead` and `BadSectorsTest.aFolderCanBeRescuedJustAfterItsIdentityWasSetAside`.
