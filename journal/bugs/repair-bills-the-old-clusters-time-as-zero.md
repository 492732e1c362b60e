# Repair billed an old cluster's last periods as zero

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** a model-written review. No release had it

## How it showed

After `adopt` of a new, empty cluster, a mirror with that cluster's `--archive` marked the old cluster's unread periods as complete, with no rows. `bill` then exited with 0.

## Cause

The new log's first entry closes those periods, so they carry its cluster's id. An archive that starts at index 0 proves that its own cluster held nothing earlier, and repair took that for the whole database.

## Fix

Repair completes a period that begins before the archive's log only if it is the first period of a database that has never adopted another log.
The cost is that a database's very first period can no longer be repaired after an adoption.

## Tests

`PeriodRepairTest.theNewClustersArchiveProvesNothingAboutTheTimeBeforeItsLog`, which failed before the fix.

## A second cause

A second review found that the new cluster may have been running before the adoption. The period that was open then does not precede its log, so repair replaced what had been measured of the old
cluster, and marked it complete: 500,000,500 byte-milliseconds became 1,000. The old cluster's archive could drop the new one's part in the same way.

`SharedPeriod` now refuses the new log's archive for the first period that this log closed. It refuses a former log's archive, and any for a database's first period, if an amount would fall.
That comparison is all there is for the former log's archive, so an old cluster that ran on with more in every bucket is billed for that whole period.
The test is `PeriodRepairTest.neitherArchiveCompletesAPeriodThatTwoRunningClustersShare`.

## A lead

`PeriodTables.isLeftFrom` assumes that the periods left by `adopt` have the lowest `last_index`. If repair first completes later periods of the same gap, the old cluster's archive may be refused as another history. This comes from reading alone.
