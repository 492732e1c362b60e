# Views with wrong rows went on, and said `following`

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** independent model-run testing of the inventory, of known limits and of leads
- **Cases:** inventory/inventory-wrong-after-sqlite-restore, known/old-database-sealed-as-right, leads/damaged-inventory-stops-audit-of-totals, leads/bill-fails-on-damaged-inventory, leads/usage-shows-totals-beyond-the-log

## How it showed

- A copy of an SQLite database was put back beside the `-wal` of a killed mirror. `objects` then had 3,961 wrong rows.
- A database of 0.1.0 met another history, and `usage --fresh` gave 1,007 bytes for 7.
- With a damaged `-objects` file, a wrong total was never rebuilt, and `bill` failed.
- `usage --seeds` printed totals at index 615 of a log that ended at 11.

## Cause

The mirror trusted whatever rows it found. Only totals had a checksum, rows without one were given one as they stood, and the check ran beside the commits
and gave up in silence if either file could not be opened. A view that was found damaged kept its index.

## Fix

No mirror moves on rows that it has not checked: the compare-and-set of a commit requires a checksum, and `FirstCheck` reads the rows against it first.

- Tables with a row per object have a checksum too. A commit reads the rows that it replaces, to take them out of it.
- A damaged view leaves `view_progress`, and so is empty, until it is rebuilt. It is not rebuilt in an SQLite file that fails `integrity_check`.
- Rows without a checksum are rebuilt, once no mirror of 0.1.0 is writing them. They stay readable at their old index, since withdrawing them would empty every view at an upgrade.
  The meter does not start from them.
- A snapshot reports an unreadable inventory only to callers that need it, and the audit logs what it cannot check.
- If the meter [differs from the cluster's totals](old-mirror-leaves-a-wrong-meter.md), every view of totals is rebuilt. Only `bucket_usage` used to be. That reaches wrong totals which 0.2.0 took over from 0.1.0 with a valid checksum. `WrongMeterTest.otherTotalsThatMissedTheSameChangeAreRebuiltToo` shows it.
- `usage` compares the view's cluster, history and index with any cluster that is named.

## Tests

`DamageTest`, `SqliteFileTest.aDamagedInventoryFileHidesNoDamageOfTheTotalsAndStopsNoBill` and `LedgerviewCommandsTest`. Two tests in `DamageTest` had asserted that
rows of 0.1.0 are not rebuilt, and now assert that they are.

## Cost

After each start a view stands still while it is read once, and each change to the inventory costs one more lookup. The upgrade rebuilds the inventory,
and from 0.1.0 every view, which needs room for a second copy.

## What remains

Rows that are edited under a running mirror are found only by its next check. SQL readers of a replaced file see wrong rows until a mirror starts.
No code of Ledgerview runs in such a reader, and SQLite has no function with which a view could hash its rows. `EveryTableTest.sqlReadersSeeNoEditedRowBeforeAMirrorHasLooked` is expected to fail.
A trial in SQLite had the view compare its count and sum with stored ones at each read. It hid an edited amount, but passed an edited key, and one lookup among a million rows took 67 ms in place of 0.07.
A trigger would see only edits, and neither a replaced file nor a lost page.

Wrong totals from 0.1.0 are found only by `verify` if the meter agrees with the cluster on every bucket.
