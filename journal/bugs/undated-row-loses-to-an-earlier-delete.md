# A listing without times loses to a delete from while it ran

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the inputs of imports
- **Cases:** testing/cases/inputs/undated-row-loses-to-an-earlier-delete

## How it showed

A key was deleted and put again while a listing without times ran. After that listing, a log that ended between the two writes removed the live object's record, with exit 0. The log's later rows bring it back.

## Cause

An undated row gets the time at which its file was begun. The object may be later than that, but `Age` takes the time as exact.

## Fix

Such a row raises [the time of the bucket's latest listing](../import-order.md#order-between-commands) to that of the import, by which the listing had ended. Rows from before the listing are still superseded.

Model-run testing of that fix found the same loss within one command, if the object was already stored and the listing was named first. `Settlement.returnOfStored` now heeds such a row in any file.

## Cost

A change between the start of a listing without times and its import is unsettled, unless its file was begun after that import. Listings with times are not affected.

## Tests

The odd seeds of `ImportModelTest.filesInAnyOrderNeverTakeAKeyBack`. `ImportOrderTest.aRowWithoutATimeHasThatOfItsFile` required that such a delete be applied, which was the bug.
`aRowWithoutATimeIsFromBetweenItsFilesStartAndItsImport` replaces it. It requires the report, and then the old result once the file is provably later.
An independent model-run review found it as strict: it keeps both old assertions, and still proves the file's time by a superseded row.
`aListingWithoutTimesKeepsItsObjectFromADeleteInTheSameCommand` covers one command.
