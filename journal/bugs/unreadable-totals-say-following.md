# Totals with an unreadable page say `following`

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of Ledgerview's databases under faults
- **Cases:** links/unreadable-totals-say-following, links/bad-page-stalls-view-after-rebuild

## How it showed

With one bad page in `bucket_usage`, nothing was rebuilt. After `rebuild` the view stood still. A bad page among the meter's stopped billing for good.

## Cause

Only a wrong checksum counted as damage, not a database's own report of corruption. Every generation shares one table, so a rebuild left the page where it was,
and each failure to delete the old rows dropped the updaters.

## Fix

Corruption that the audit or a commit meets withdraws the view. On PostgreSQL the mirror then truncates the table, which keeps its grants and indexes, and builds it again.
`TRUNCATE` empties older snapshots too, so the SQL view is changed to refuse those. The meter's pages are truncated likewise, which costs the open period.
Old rows that cannot be deleted hold nothing else up.

## Tests

`CorruptPagesTest`, on really overwritten pages.

## Cost

The view is empty until it has been rebuilt, even if the page held only old rows. A long transaction in the same database, such as a dump, delays that.

## Related

[A reader on a PostgreSQL standby](standby-reader-sees-truncated-view.md), [SQLite's files](corrupt-sqlite-file-is-not-repaired.md) and [PostgreSQL's other tables](corrupt-index-stops-billing.md) have entries of their own.
