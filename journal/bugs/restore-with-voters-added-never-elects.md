# A restore with a grown cluster's configuration elected nobody after a reboot

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** operator4/second-restore-after-replace-never-elects

## How it showed

A cluster replaced a voter, and was later restored with its present `node.json` files. The machines rebooted before the first election. No leader was elected, and `status` spoke of an old copy.

## Cause

The files' `votersAdded` was above the new log's 0, which is how a roll call knows an old disk. Only a first start that found its start mark was excused.

## Fix

`restore` and `--create` store the configured count in the folder, and the log's first membership begins at it. No rule of the roll call changed.

Taking the count at the first start would excuse an old copy of a folder that had not run yet. Resetting it in `node.json` fails where that is read-only.

Independent model-run reading of that found that files may differ. A founder with a lower count could win, and a read-only file with a higher one then barred every roll call.
A first start now reports its folder's count, so the founder with the highest wins.

## Tests

`TwoHistoriesTest.aConfigurationThatCountedAddedVotersServesARestoreAcrossAReboot`, in the acceptance tests, and `OldFoldersTest.votersThatWereCreatedWithDifferentCountsComeBackFromAPowerCut`.

## Cost

One field in the `voter` file, which 0.2.0 ignores.

## What remains

A folder that 0.2.0 restored has no count. After such a reboot, remove `votersAdded` from the files, or restore again.
