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
- So is a damaged meter, and the one that `adopt` turns. `adopt` first counts a write, which makes a running mirror stand by. They read again under the lock only if the meter was written meanwhile, since trying again without it might never end.
- Retired rows are deleted by the server, and only the last key is fetched.

## Tests

`ManualSqlTest.aLiveCopyEndsWhileTheMirrorCommitsAndIsWhole`. In `PostgresTest`, `rowsThatTakeLongerToSendThanAWriterMayPauseAreCommitted`, `soIsAGapWithALargeMeter`
and `aMirrorThatWaitsForTheMetersPagesHoldsUpNoOther`, with `norDoesAnAdoption` after it.

## Cost

More statements for the same rows, and one more connection while the meter loads. Neither has been measured.

## What remains

On SQLite, a mirror that is paused inside a commit holds up its standby until it resumes or dies. `SqliteFileTest.aMirrorThatIsPausedInACommitHoldsUpNoStandby` is expected to fail.
No safe fix exists within one file. The kernel takes a lock from no living process, and the holder would resume by writing frames at the place in the `-wal` that it had chosen, over the standby's.
The standby could only kill that process, which may be a user's, or move to a new file, which leaves open readers on the old one.

Behind a pooler on a Unix socket, the same holds for a pause during that second read of the meter, or while corrupt periods are copied.
`PostgresTest.notEvenIfTheMeterIsWrittenWhileItIsRead` is expected to fail. It shows that the second read holds the lock, and pauses no process.
