# Ledgerview misjudges damage to its database

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** independent model-run testing of disk faults and the operator's tools
- **Cases:** disks/flipped-bit-passes-the-bills-checksum, leads/edited-view-goes-on-as-following, disks/one-failed-read-empties-a-view, testing/cases/operator/rebuild-after-a-zeroed-page-empties-the-view, testing/cases/operator/bad-sector-under-postgresql-stops-billing

## How it showed

- With bit 62 or 63 of an amount flipped, `bill` gave a wrong sum and exited with 0.
- After a stray `UPDATE`, SQL readers got 8 bytes for 1,001, while `status` said `following`.
- One failed read of the SQLite file withdrew a sound view.
- The rebuild after a zeroed PostgreSQL page left the view empty.
- One unreadable PostgreSQL block stalled billing.

## Cause

- `views.Checksum` sums modulo 2^62.
- Only `ChecksumAudit`'s timer makes the mirror look for damage.
- SQLite reports EIO as `SQLITE_CORRUPT`, and the audit believes the first failure.
- The index still points at the lost tuples, whose places the new generation reuses. So deleting the retired generation deletes the new rows.
- `PostgresDialect` does not count an I/O error (58030) as corruption.

## Fix

- The checksum is now the exact sum modulo a prime, in version 5 of the database. A stored value shows which kind it is, so old ones are renewed one by one, each after its rows have passed. One transaction for all would have stopped billing for as long as every period and inventory takes to read.
  A second column would have kept 0.4.0's mirrors running, but with two sums for ever.
- Totals are audited every 10 s, or in a hundredth of the time if they are large.
- On SQLite, only a second failure in a row counts as corruption.
- Retired rows are deleted by their own generation, and not by the index's word. On PostgreSQL a build first checks the rows that it replaces. Truncating at every wrong checksum was rejected, since it waits for all readers.
- A block that PostgreSQL fails to read three times over 5 s counts as corrupt.

## Cost

Release 0.4.0 refuses the migrated database. The first start reads every closed period once, in the background. On PostgreSQL a rebuild reads the old rows once.

## Tests

`ChecksumTest`, `DatabaseFaultsTest.oneFailedReadWithdrawsNoView`, `CorruptPagesTest.theRowsThatReplaceAZeroedPageAreNotDeletedWithTheOldOnes` and `FailedReadsTest`. Only its case shows the audit's timer.

## What remains

A bit from 62 up that flipped in a period before the migration passes, unless it made the amount negative: nothing recorded it. `verify --archive` shows it. A view with such a large amount is rebuilt instead.
No check of the database can find it. A bucket without an owner that really held 2^62 byte-ms more, between two entries of that period, leaves the same rows and the same checksum.
Withdrawing every amount from 2^62 up would void the sound days of each bucket over 53 TB, and still miss a bit that was cleared. `ChecksumTest.norDoesAHighBitOfAPeriod` is expected to fail.
SQL readers see an edited row until the next audit, which comes after 10 s, or 100 times as long as the last one took. That now holds for a table with a row per object too.
