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

That only reported the harm. A command that was refused for lack of `--object-model` had still freed the blobs that waited. So it now removes the objects first, finishes the migration only if that succeeded, and lists the bucket again for what an import stored behind it.
Refusing `rm -r` in every migration was passed over, since it is how people clear away a trial. Checking the flag first would miss every other failure.

## Test and cost

`PartlyDoneTest.aRemovalThatFailsAfterItEndedAMigrationSaysSo`. `MigrationTest` has the refusal and the second pass. Each of the deletes now leaves a tombstone, which the finish removes.
