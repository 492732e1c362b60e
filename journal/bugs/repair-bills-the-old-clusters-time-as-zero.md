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

The first fix refused a former log's archive only if an amount would fall. That was a guess: an old cluster that ran on with more in every bucket was still billed for the whole period,
1,000,000,000 byte-milliseconds where it had 500,000,000.

`adopt` now writes a row to `ledgerview_adoptions`: the former log, the open period, how much of it had been measured, and the time. No amounts are compared. `AdoptionTable.isWhollyOf` decides:

- The adopted log's archive never completes the period that was open.
- The former log's archive completes a period only if it ended before the adoption, and no time of a later log has been measured in it or before it.
- An adoption by an earlier format has no row, so the former log's archive completes nothing that it left.
- The first period of an upgraded database is never repaired. Format 2 noted no adoption, and format 3 does not say whether it was once format 2.

Refusing the former log's archive altogether was simpler, but completing the periods before a disaster is what the runbook keeps that archive for.
If both clusters ran before the adoption, a later period went whole to the log that proved it first. That was [another bug](adopted-log-bills-time-it-did-not-serve.md).

The tests in `PeriodRepairTest` are `neitherArchiveCompletesAPeriodThatTwoRunningClustersShare`, `theOldArchiveCompletesNothingThatIsNotKnownToPrecedeTheAdoption` and `theFirstPeriodOfAnEarlierFormatMayHideAnAdoption`.

## A refusal that was wrong

`PeriodTables.isLeftFrom` assumed that the periods left by `adopt` have the lowest `last_index` of their log. Once the new log's archive had completed later periods of the same gap, those had lower ones,
and the old cluster's archive was refused as another history. It now compares with earlier periods only.
`theOldArchiveStillCompletesItsPeriodsAfterTheNewOneHasCompletedLaterOnes` failed before that.
