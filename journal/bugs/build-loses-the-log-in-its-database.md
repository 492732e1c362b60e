# A build starts again for ever if its database is slow

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** a fault run in CI, and then independent model-run testing of Ledgerview
- **Cases:** ledger/inventory-build-starts-again-for-ever, which is kept outside this repository

## How it showed

A fault run ended with "Ledgerview is short of index 8856", 90 s after its faults had healed. With 160,000 objects, a log of 11 s and a link of 4 Mbit/s, `objects` was not built after 150 s and four to six builds.

## Cause

The thread that read the log was the one that waited for the database. A build's place in the log stood still while the database took up to 32 pages, and any view's stood still for each commit.
If the nodes trimmed that place meanwhile, the build was thrown away. Deferring did not help, since it read ahead only after the scan.

## Fix

`LogTail` follows the log on a thread that never touches the database. `SharedChanges` keeps its pages until every view has stored them, in memory and then in `PageSpool`. See [the options and the starved runs](../slow-databases.md).

The fault rig now names the view that is short, and CI prints the mirror's log and the verdict last.

## Tests

`SlowDatabaseTest.theFirstBuildEndsThoughEachCommitOutlastsTheLog`, `PageSpoolTest` and `SharedChangesTest`.

## Cost

One more thread. While a view is over about 5 s behind, or its database is down, the mirror writes the log to `--scratch`: at most 1 GiB, or a quarter of the free room.
