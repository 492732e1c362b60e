# An untrue `--writers-stopped` brings back a deleted key in silence

- **Kind:** lost data
- **State:** fixed
- **Found by:** a model-run review of release 0.4.0
- **Cases:** none

## How it showed

Below format level 3, a client wrote and deleted a key between an import's check and its put. The key came back, and the import exited with 0.

## Cause

[No condition of that level](../import-tombstones.md#free-keys-below-level-3) fails for such a key. The import once read the change stream afterwards, and that was dropped when the flag came.

## Fix

After each chunk, `UnguardedPuts` looks for a delete between each check and its put. It removes that record by its version, and the row is unsettled.
If the log no longer shows the deletes, the chunk's new keys stay, and are reported.

## Test

`ImportRaceTest.aKeyThatIsDeletedDespiteWritersStoppedEndsDeletedAndIsReported`.

## Cost

Below format level 3, the import also reads the changes of its last chunk.

## What remained in 0.5.0

Readers see the key until the chunk ends, and it stays if the import is interrupted before that. Only a condition on the put can close this, and that level has none.
`ImportRaceTest.aKeyThatIsDeletedDespiteWritersStoppedNeverComesBack` was expected to fail.

## The fix in 0.6.0

The flag is gone, with imports below format level 3. Every write is [conditional on the bucket's admission](../import-admission.md), which `ImportAdmissionModelTest` checks.
