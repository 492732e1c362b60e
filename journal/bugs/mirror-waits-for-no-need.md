# The mirror or its backup waits for no need

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of Ledgerview and of its links
- **Cases:** ledger/sqlite-backup-never-ends-under-writes, links/slow-link-to-postgres-never-commits, links/pooler-keeps-paused-mirrors-lock

## How it showed

The manual's live copy of SQLite never ended. At 4 Mbit/s to PostgreSQL the inventory never committed. Behind PgBouncer on a Unix socket, a paused mirror kept the meter's lock.

## Cause

SQLite's backup starts again at each write. Statements are cut by rows, and the idle time-out runs while one arrives. `MeterPages.read` fetches every page under the lock.

## Fix

None has been tried. Cut statements by bytes, and read the pages before taking the lock.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
