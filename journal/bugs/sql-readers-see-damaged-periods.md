# SQL readers see a damaged period as complete

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** independent model-run testing of the operator's tools

## How it showed

After a page of `ledgerview_period_rows` read as zeros, SQL readers got later periods' amounts for earlier ones that were marked complete, while `status` said `following`.
`bill` and `verify --archive` refuse such a period. `EveryTableTest.sqlReadersSeeThatAPeriodHasLostItsRows` shows the bug.

## Cause

The SQL views cannot compute a period's checksum, and no mirror reads closed periods back.

## Fix

`PeriodAudit` reads every closed period back, as often as a hundredth of the time allows. One that fails is withdrawn: its `complete` becomes 0, and it keeps its checksum.
It is complete again if its rows come back, or if an archive gives rows that match that checksum.

Making it incomplete like any other was rejected on paper. A restore that is under way would spoil sound periods for good, and `repair` would take damaged times for true.

A period's checksum now covers its `cluster_id` and `history_id`, and the meter's covers `log_hash` and `last_entry_ms`.

## Tests

`EveryTableTest.aPeriodIsIncompleteInSqlForAsLongAsAnyCellOfItIsWrong` and `PeriodRepairTest.aDamagedPeriodGetsBackOnlyWhatItWasClosedWith`. The test that had been expected to fail now calls the audit, which the rig's mirror does not run.

## Cost

Version 5 gains a column. On PostgreSQL, each repair of a withdrawn period rebuilds two indexes, which may point into a lost page, and billing waits meanwhile.

## What remains

SQL readers see the damage until the next audit, [as with any view](wrong-rows-were-moved-on.md#what-remains). `EveryTableTest.norAnEditedPeriod` is expected to fail.
