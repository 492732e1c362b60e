# A corrupt index stops billing

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** independent model-run testing of billing and Ledgerview
- **Cases:** clients7/corrupt-index-stops-billing

## How it showed

On PostgreSQL, one corrupt page in the index of the meter's pages stopped billing, across restarts. One in `ledgerview_gaps` stopped it at the next gap.

## Cause

Only the meter's load looked for corruption, and only in the table of its pages. The commit failed for ever.

## Fix

Any writer's transaction that meets a corrupt page hands the failure to `PageRepair`, which finds the relation that it names. An index of the bookkeeping is built again.
The meter's row, its pages and the gaps are truncated, and the meter takes that for damage as before. The load's own repair is gone.

## Tests

`CorruptPagesTest.onPostgresACorruptIndexOfTheBookkeepingCostsNothing`, `onPostgresACorruptRecordOfAGapDoesNotStopBillingAtTheNextGap` and `onPostgresTheMetersTablesCostOnlyTheOpenPeriod`.

## Cost

A repair waits for the transactions that have read its table, and new readers and the views may wait behind it. A corrupt page of the gaps gives up all of them.
With the meter's row goes the periods' length, which is a day again unless `--billing-period` is given.

## What remains

A corrupt page in the rows of another table of the bookkeeping, such as the catalog or the closed periods, stalls whatever reads it until the database is restored. `status` gives PostgreSQL's error.
Closed periods cannot be made again, and the catalog holds the history and the indexes that views must not fall below.
`CorruptPagesTest.onPostgresACorruptPageOfTheCatalogDoesNotStopTheViews` is expected to fail.

Testing of the repair showed three more:

- `SqlViewStore` blames a view for a corrupt page in any relation that its transaction touched, so a sound view can be withdrawn and built again. It should go by the server's message.
  `onPostgresACorruptLeafOfTheBookkeepingWithdrawsNoSoundView` is expected to fail.
- A meter whose row is lost in the same period as the end of a gap stores a backward gap under that gap's index, and so replaces it. Its closed periods are then never filled.
  That showed twice on real programs, and has no test: one that deleted the row on the model's log passed. A guard in `SqlGapStore.add` was dropped, since `narrow` must replace there. It belongs in `SqlPeriodStore`'s commit.
- A meter that is damaged before any period has closed does not go back to the log's start.
