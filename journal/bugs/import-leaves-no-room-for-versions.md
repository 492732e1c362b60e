# `import` leaves no room for rows that come later

- **Kind:** other
- **State:** fixed
- **Found by:** model-run review and testing of imports

## How it showed

A key whose latest row was imported alone took no older rows. One bad row in a history could not be corrected, and kept out all later versions. An upload that had ended after a later put did the same once it was no longer the latest.

## Cause

Rows were numbered 1, 2, 3, and were matched only in the order of their times.

## Fix

Rows are [numbered with gaps](../one-planner-for-imports.md#ids), and matched in any order. `--dry-run` also checks an inventory's old versions. A tenant gets the gaps only in a migration that began after versioning was set.

## Tests

`VersionTransferTest.aLatestRowThatWasImportedAloneLeavesRoomForOlderOnes`, `aBadOldVersionIsFoundByADryRunAndCanBeCorrectedLater` and `anUploadThatEndedAfterALaterPutKeepsItsPlace`.

## Cost

See [the design](../one-planner-for-imports.md#cost).
