# Another cluster's export reused the id of a removed version

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** the project's own notes on [the planner of imports](../one-planner-for-imports.md)

## How it showed

A version was deleted by its id. An export of another cluster then gave the same key a version with that id, and exited with 0. A program that still held the id would read or delete other data. A restored cluster and its earlier history are the likeliest pair, since their ids come from one counter.

## Cause

An export's rows keep their ids, and so skipped the rule by which other rows get unused ones.

## Fix

Such a key is unsettled if the id is below the migration's start, and the bucket had a delete or a migration before. Nothing records which ids were removed, so any of those may have been. `--revive` vouches. A move to a new cluster is not affected, since its buckets have had no delete.

Giving those rows new ids was not built. Programs that move with the data hold the old ids, and a second run or `compare` finds a row's version by its id.

## Test

`VersionTransferTest.norDoesARowOfAnotherClustersExportUnlessTheUserVouches`.

## Cost

Such an import needs `--revive`, though a real clash is rare. So does one into a migration that a leader of 0.6.0 began, which did not note whether it was the bucket's first.
