# `import` misorders rows and files that have no times

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the order of imports
- **Cases:** testing/cases/import/undated-inventory-outranks-later-changes, testing/cases/import/second-file-of-a-command-loses-its-undelete, testing/cases/import/older-inventory-repeats-an-undone-delete

## How it showed

- After an inventory without times, a later overwrite and a delete were called superseded, with exit 0. Records then named freed blobs.
- An undelete in a command's second file was counted as already stored, and the live object's record was removed. The same rows in one file are reported.
- An old inventory that is imported after a newer one can [repeat a delete that was undone between them](../import-order.md#what-is-still-believed).

## Cause

- `Plan.put` stores an undated row with the time of the import, which `Present.ofRecord` later takes for the store's time.
- `KeyRows.listedAfter` knows a file only by `asOfMs`, which all of a command's plain files share. `Settlement.returnOfStored` looks only at the winner's file.
- A record does not keep its file's time.

## Fix

- An undated row is stored with its file's time. If there is none, the record gets `placedMs` 1, which says that its time is only an upper bound. `Age` proves no order by such a time.
- `listedAfter` lets a file confirm only its own rows, and those of files with an earlier time. `returnOfStored` also tests each file that is named after the winner's.
- Each bucket keeps [the time of its latest listing](../import-order.md#order-between-commands). A change from before that time is unsettled.

Model-run testing of the third fix found two faults in it:

- It held back only rows that won by their time, so an older inventory still undid a newer one's storage class. That now takes `--reclassify` (`ImportOrderTest.anOlderInventoryTakesNoClassBack`).
- An object under the mark's reserved key failed every import of a listing. The leader now ignores that object, and a file's delete marker for the key is a bad row (`anObjectUnderTheListingMarksKeyStopsNoImport`). Under a leader of 0.4.0 the import still stops.

A backup did not hold the mark, so a restored cluster forgot it. `ListingTimes` now keeps it in 256 settings too, which a restore freezes (`MigrationTest.aRestoredClusterKnowsItsLatestListing`).
Buckets that share one get its latest time, which only leaves more rows unsettled. Taking the time of the restore for every bucket's mark was passed over, since it would doubt every older log of changes.

## A wrong test

A first attempt made 5 of `ImportModelTest`'s 40 migrations unsettled, and was withdrawn. But the test asked for the bug. It gives all of a command's files a time after their last change, and names them in any order.
An old file's plain row is then exactly the lost undelete. Where the test demands that everything settles, such rows now give `placedMs`. Its seeds, draws and assertions are as before.

## Tests

`ImportModelTest.anInventoryWithoutTimesHidesNoLaterChange` and `aLogOfDeletesBesideAListingLeavesNoKeyWrongInSilence`. `filesInAnyOrderNeverTakeAKeyBack` failed for 16 of 20 seeds before the third fix. `ImportOrderTest.aRowWithoutATimeIsFromBetweenItsFilesStartAndItsImport` and the tests after it, and `LoadTest.anOlderListingUndoesNothingThatWasLoaded`.

## Cost

A log that is split over files settles only if they are named oldest first, with the earliest start as `--as-of`. Programs of 0.3.0 cannot copy a record that has `placedMs`.

## What remained in 0.5.0

A cluster below format level 3 cannot store the time of a bucket's latest listing. `MigrationTest.aClusterBelowLevelThreeKnowsItsLatestListing` was expected to fail.
Below format level 3, and in records of earlier releases, an invented time has no mark.

`load` needs `--as-of` whatever its files are, so it believes their rows' times, as an import without that option does. Doubting them left 24,000 of `LoadTest`'s 148,000 keys out.

## The fix in 0.6.0

No node serves below format level 3, where the rest of this bug lay. A restored bucket takes only a file from within a new migration, so listings' times no longer pass through a restore.
