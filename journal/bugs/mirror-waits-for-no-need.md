# The mirror or its backup waited for no need

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** independent model-run testing of Ledgerview and of its links
- **Cases:** ledger/sqlite-backup-never-ends-under-writes, links/slow-link-to-postgres-never-commits, links/pooler-keeps-paused-mirrors-lock

## How it showed

The manual's live copy of SQLite never ended. At 4 Mbit/s to PostgreSQL the inventory never committed. Behind PgBouncer on a Unix socket, a paused mirror kept the meter's lock.

## Cause

SQLite's `.backup` starts again at each write. Statements were cut by rows, and the idle time-out runs while one arrives. The meter's pages were fetched under its lock,
and no time-out covers a reply that is stuck in a Unix socket.

## Fix

- The manual copies with `VACUUM INTO`, which reads one snapshot. The case in `testing/cases/adapted.patch` takes its command from the manual.
- A statement ends at 64 KB of values. A gap's meter, which was one value of megabytes, is sent in such pieces too.
- The meter is loaded from a snapshot, with no lock. Every later write compares its version, as before.

## Tests

`ManualSqlTest.aLiveCopyEndsWhileTheMirrorCommitsAndIsWhole`. In `PostgresTest`, `rowsThatTakeLongerToSendThanAWriterMayPauseAreCommitted`, `soIsAGapWithALargeMeter`
and `aMirrorThatWaitsForTheMetersPagesHoldsUpNoOther`.

## Cost

More statements for the same rows, and one more connection while the meter loads. Neither has been measured.

## What remains

By reading, three rare steps still fetch a large reply under a lock: loading a damaged meter, `adopt`, and deleting retired rows with long keys. Behind a pooler on a Unix socket,
a process that is paused just then holds up the other mirror until it resumes or dies.

`PostgresTest.norDoesAnAdoption` shows the lock of one of them, and is expected to fail.
