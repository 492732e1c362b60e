# SQL readers see a damaged period as complete

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of the operator's tools

## How it showed

After a page of `ledgerview_period_rows` read as zeros, SQL readers got later periods' amounts for earlier ones that were marked complete, while `status` said `following`.
`bill` and `verify --archive` refuse such a period. `EveryTableTest.sqlReadersSeeThatAPeriodHasLostItsRows` shows the bug.

## Cause

The SQL views cannot compute a period's checksum, and no mirror reads closed periods back.

## What remains

No fix has been tried. `ChecksumAudit` could read closed periods too, and make a damaged one incomplete, which an archive then completes.
By reading, no checksum covers a period's `cluster_id` and `history_id`, or the meter's `closed_periods`, `checked_periods` and `last_entry_ms`. No wrong bill has been shown from those.
