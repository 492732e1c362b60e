# SQLite's log was trusted after its sync had failed

- **Kind:** lost data
- **State:** narrowed
- **Found by:** independent model-run testing of a review of root causes
- **Cases:** review/failed-sync-corrupts-sqlite-database

## How it showed

Syncs failed for three seconds. After a later kill and a fresh mount, the database was corrupt and closed periods were gone.

## Cause

Linux keeps the pages of a failed sync in memory and calls them clean, so the next connection built on a log that had a hole on disk. And each failure
closed the last connection, at which SQLite copies its log into the main file and deletes it, just when the disk is least to be trusted.

## Fix

- After a failure, one connection stays open until the next writer has connected, so no such copy is made.
- A writer that finds a `-wal` file first reads it, drops its cached pages, writes it again and syncs it, under SQLite's write lock. Until that succeeds, nothing is written.
- The main file's cached pages are dropped after any checkpoint that may have failed.

Two attempts failed. Writing the bytes again is not enough: on ext4 under Linux 6.18, bytes that are appended, fail their sync, and are then written and synced again,
are missing after a fresh mount, unless their pages were dropped in between. With that mended, a trace showed the copy at closing getting a successful `fsync` from the
full volume, which had not stored its new blocks.

## Tests

In `SqliteFileTest`, `theMainFileIsLeftAloneWhileCommitsFail` and `aWriterWritesTheLogThatItFindsAgainBeforeItBuildsOnIt`. Only the case has a disk that really fails,
so no test shows the dropping of pages.

## Cost

After a kill or a failure, the mirror rewrites up to 512 MB, for which other writers wait, and goes on with a cold cache.

## What remains

SQLite still makes that copy if the mirror is stopped or started while the disk is failing, or if a reader then closes the last connection. If the disk
loses part of it and reports success, or the machine stops half way, the file can be corrupt.
