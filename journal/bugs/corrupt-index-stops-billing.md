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

## The catalog and the closed periods

A corrupt page in their rows stalled whatever read it, until the database was restored.

- The catalog and the earlier definitions are truncated, and every view is built again. The meter supplies the history, so another one is still refused.
- `ledgerview_meta` comes back from the evidence's copy.
- `TableSalvage` copies the periods' readable pages into new tables, with their indexes, grants and SQL views. The same transaction withdraws each period that lost rows, and `repair --archive` can bring it back.
  The old table stays as `corrupt_TABLE_TIME`. Truncating was rejected, since a page with one flipped bit still holds its amounts, and a disk may recover.
  All three tables are replaced by `COPY FREEZE`, since an older snapshot would otherwise see a complete period without its rows.

On the real programs, the catalog's repair twice lost a deadlock to another mirror's migration. It now locks the meter first, as the migration does.

`aPageOfClosedPeriodsCostsOnlyThoseAndIsKept`, `theViewsAndTheMeterOutliveTheirCatalog` and `viewsThatLostTheirCatalogStillRefuseAnotherHistory` show it.

With the catalog go the stored `--prefix-depth` and each view's last index, so a build from a lagging listener may publish a lower one. Billing and its readers wait while the periods are copied.
`pg_dump` fails at a kept table until that is dropped or excluded. Periods whose own row was on the page are missing, which `bill` says, and only a backup has them.

## What remains

`ledgerview_meta` has no copy before 0.5.0, and nothing else tells whose database it is. If its page is corrupt by then, the mirror changes nothing until a backup is restored. `corruptMetaThatHasNoCopyYetDoesNotStopTheViews` is expected to fail.
Nor does it replace a table of periods on which a user has put a policy, trigger, publication or materialized view. Its log names what to drop.
