# `import` misorders rows and files that have no times

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of the order of imports
- **Cases:** testing/cases/import/undated-inventory-outranks-later-changes, testing/cases/import/second-file-of-a-command-loses-its-undelete

## How it showed

- After an inventory without times, a later overwrite and a delete were called superseded, with exit 0. Records then named freed blobs.
- An undelete in a command's second file was counted as already stored, and the live object's record was removed. The same rows in one file are reported.
- By reading, an old inventory that is imported after a newer one can [repeat a delete that was undone between them](../import-order.md#what-is-still-believed).

## Cause

- `Plan.put` stores an undated row with the time of the import, which `Present.ofRecord` later takes for the store's time.
- `KeyRows.listedAfter` knows a file only by `asOfMs`, which all of a command's plain files share. `Settlement.returnOfStored` looks only at the winner's file.
- A record does not keep its file's time.

## A failed attempt

For the lost undelete, we also reported rows of later-named files with the same time. That made 5 of `ImportModelTest`'s 40 migrations unsettled, and was withdrawn.
