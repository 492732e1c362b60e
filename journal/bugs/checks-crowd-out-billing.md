# A slightly slow database stops billing

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of Ledgerview
- **Cases:** ledger/distant-database-stops-billing and ledger/slow-disk-stops-billing, which are kept outside this repository

## How it showed

At ten writes a second, with PostgreSQL 12 ms away or SQLite's syncs at 200 ms, every view but `bucket_usage` fell behind for good, and no new period was exact.

## Cause

Each interval between two checks or commits counted from the start of the last. Once one took as long as its interval, every poll made another, and a poll takes one page.
A view that was behind got the pages that the quickest view had fetched, of about one entry each. A check had over 30 statements.

## Fix

- `Chore` counts each rest from the end of a run. A check rests four times as long as it took, up to 10 s. The views' reloads and deletions, the meter's looks and commits, and the search for gaps all use it.
- `SharedChanges` joins kept pages into full ones.
- A check of a sound schema takes 4 statements in place of 15.
- `BatchLimit` lets the inventory's batch grow from 10,000 to 80,000 rows while full batches take from 250 ms to 2 s.

[The measurements](../slow-databases.md) are with the options.

## Tests

`SlowDatabaseTest.itsOwnChecksAndCommitsLeaveAViewTimeToKeepUp` and `slowCommitsMakeBatchesLarger`, and `SharedChangesTest.pagesAreJoinedAsFarAsANodeHasCheckedEachLink`.

## Cost

Beside a slow database, a mirror notices a request to rebuild up to 10 s later. Retired rows are deleted at half the speed. Every commit still compares and sets the stored position.
