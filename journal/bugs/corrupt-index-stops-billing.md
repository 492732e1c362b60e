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

Testing of the repair showed three more faults:

- `SqlViewStore` blamed a view for a corrupt page in any relation that its transaction touched, and so withdrew a sound one. It now goes by the server's message.
  A message that names nothing still counts against the view. One that names an unknown file does not, since a repair may just have replaced that file.
- A lost row took the history's id with it, so the meter passed for an adopted one. It stored a backward gap under the index of a gap that had ended in the open period, whose closed periods were then never filled.
  The id now comes back from the catalog, and the meter's commit replaces no stored gap. An earlier test had passed because the model's history had the id 0.
- A meter that was damaged before any period had closed went on from `bucket_usage`. It now works back to the log's start. Pages without a row show that it is not a new one.

Independent model-run testing of billing then found two stalls and two wrong bills:

- A view of over 1 GB was not repaired, since the message named the file `base/D/N.1`. `PageRepair` now drops the segment's number.
- If the meter's table and its index were both corrupt, the index could not be built from the table, and that second failure was dropped.
  `WriterConnection` now repairs what a repair meets, up to four deep.
- After `adopt` before any period had closed, a damaged meter worked back to the new log's start, and closed a complete period with half the amount.
  A row in `ledgerview_former_logs` now keeps that period incomplete. `adopt` first replaces a lost row of the meter, without which it recorded no former log.
- Measuring again stored the open period's jump twice, so it explained a reset that an earlier jump had caused. The meter now forgets the open period's jumps
  when it goes back, and skips the step of the entry that closed the last period. A first period keeps its jumps, since doubt cannot begin earlier than there.

## Tests

`CorruptPagesTest.onPostgresACorruptIndexOfTheBookkeepingCostsNothing`, `onPostgresACorruptRecordOfAGapDoesNotStopBillingAtTheNextGap` and `onPostgresTheMetersTablesCostNothingThatTheLogHolds`,
which fails for `ledgerview_meter` if `PageRepair` leaves that table out. `onPostgresACorruptLeafOfTheBookkeepingWithdrawsNoSoundView`, and `DamagedMeterTest`.
`onPostgresALaterFileOfATableIsKnownAsItsOwn` has a trigger raise the message of a large table.

## Cost

A repair waits for the transactions that have read its table, and new readers and the views may wait behind it. A corrupt page of the gaps gives up all of them, except those that [a node's log still reaches](billing-gap-is-never-filled.md#a-gap-without-a-record).
With the meter's row goes the periods' length, which is a day again unless `--billing-period` is given.

## What remains

A corrupt page in the rows of another table of the bookkeeping, such as the catalog or the closed periods, stalls whatever reads it until the database is restored. `status` gives PostgreSQL's error.
Closed periods cannot be made again, and the catalog holds the history and the indexes that views must not fall below.
`CorruptPagesTest.onPostgresACorruptPageOfTheCatalogDoesNotStopTheViews` is expected to fail.
