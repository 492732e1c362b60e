# `rm -r` ends a migration, and then exits as if nothing had happened

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** testing/cases/callers/failed-rm-hides-that-it-ended-a-migration

## How it showed

`rm -r` of a whole bucket finished the bucket's migration, and the sole voter was killed before the first batch. The command exited with 5, and its JSON had no `partlyDone`. Only standard error told of the migration.

## Cause

`FolderBatches.remove` does not call `Output.noteDone` when it has finished the migration.

## Fix

It makes that call, so the exit code is 8.

## Test and cost

`PartlyDoneTest.aRemovalThatFailsAfterItEndedAMigrationSaysSo`. It costs nothing.
