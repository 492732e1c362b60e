# An adopted log billed, or spoiled, time that it had not served

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of bills
- **Cases:** leads/adopt-bills-the-old-clusters-days-from-the-new-one, ledger/adopt-with-slow-clock-voids-every-past-bill, leads/restore-reopens-a-confirmed-jump-and-voids-a-bill

## How it showed

- Six days were billed as exact from a restored cluster that had only stood by: 6 GB-days for 6,006. After a return to old disks, the new archive did the same.
- A restored cluster whose clock was ten minutes slow marked all 85 earlier days as closed early.
- A backup that held an open doubt brought it back, and spoiled a month that the old cluster had confirmed.

## Cause

The database knew when it had adopted a log, but kept only the one open period from that log.

## Fix

`adopt` records the cluster's time. The meter, the filling of gaps and `repair` all ask `ClosedPeriod.beginsBefore`, and complete no period that began earlier. The operator can name an earlier time with `--served-since`.
The adopted log's doubts touch no period that had closed before. `adopt` refuses a cluster whose time is behind the meter's, if the database's own clock sides with the meter.

Two options were rejected. Trusting the new log from its first write is a guess, which one test write on a standby defeats. Ignoring a step back at the adoption would leave periods exact when it is the old cluster that was ahead.

## Cost

Periods between a restore and its `adopt` keep their amounts, but are incomplete without `--served-since`. Periods that 0.4.0 completed wrongly stay as they are.
Once the mirror has measured a standby's days, the old archive completes them only with `--served-until`.

## Tests

`GapsTest.aClusterThatMayOnlyHaveStoodByIsExactFromItsAdoptionOn`, `GapsTest.aClusterWithASlowClockIsNotAdopted`, `WrongClocksTest.aDoubtThatABackupBringsBackSparesWhatTheFormerLogConfirmed`
and `PeriodRepairTest.theOldArchiveStillCompletesItsPeriodsAfterTheNewOneHasCompletedLaterOnes`.
