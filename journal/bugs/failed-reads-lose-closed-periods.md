# Failed reads lose closed periods

- **Kind:** lost data
- **State:** narrowed
- **Found by:** independent model-run testing of the repair of corrupt pages
- **Cases:** testing/cases/evidence/failed-reads-lose-closed-periods, testing/cases/evidence/unreadable-periods-stop-billing

## How it showed

A disk failed reads for some seconds, and lost nothing. Afterwards PostgreSQL had none of its 20 exact periods, and SQLite had 78 of 480. `bill` refused the month.
The rows were still in the kept table or file, but nothing put them back. No release has this bug, which came with the repair of closed periods.

## Cause

On PostgreSQL, a block that is unreadable for 5 s counts as corrupt. That rule was made for tables that can be built again.
SQLite reports `EIO` as corruption, and the rebuild gave up each period at its first failure. It needed only the later copy of the old file to succeed.

## Fix

A row that cannot be made again is given up only if the disk has returned its bytes, and they are wrong.

- `PageRepair` and `TableSalvage` leave the periods alone at a failed read, and likewise evidence that has no copy yet.
- SQLite's backup API does report `EIO`, so `FileDraft` copies the old pages first. A row is lost only if it also fails twice in that copy, each time just after the copy's schema was read.
  The copy is normally in the kernel's cache. Without such a cache, a disk would have to fail and recover in just that order.

Putting rows back from the kept table was rejected on paper, since they would lack the marks of any reset that came meanwhile.

## Tests

`FailedReadTest`. It gives SQLite real failures, and PostgreSQL's repair a made-up one. The case uses real ones for both.

## Cost

SQLite reads each lost period three times.

## What remains

A block of periods that stays unreadable stalls whatever reads it, as in 0.4.0. The mirror cannot know that the disk will not recover. Restore a backup.

`CorruptPagesTest.andUnreadableRowsOfClosedPeriods` is expected to fail. It makes up the server's error, and the case `unreadable-periods-stop-billing` uses real ones.
The test passes if `PageRepair` replaces the table, but that is this bug. A fix must close new periods elsewhere, and merge the old ones back with any later marks. It was not built.
