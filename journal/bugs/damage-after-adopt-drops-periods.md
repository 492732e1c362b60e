# A meter that is damaged soon after `adopt` drops whole periods

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of billing
- **Cases:** bills15/adopt-and-damage-drop-whole-periods, bills15/damage-after-same-history-adopt

## How it showed

A database adopted a cluster before any period had closed. Its meter was damaged, and the mirror was down for four periods. Three of them got no row
and the fourth was incomplete, though the new log held them all. `bill` refused the month, and `--allow-incomplete` gave a quarter of the sum.

## Cause

The fix that keeps such a first period incomplete, in [corrupt-index-stops-billing](corrupt-index-stops-billing.md), puts the meter at index 0 with no open period.
`MeterMirror.findTotals` takes that for a database from before billing, which starts where `bucket_usage` stands.

## Fix

Such a meter works back to the log's start, unless periods have closed or it is the unwritten meter of a database from before billing.
It goes on from there as after a gap, so its first period is incomplete.

## Tests

`DamageAfterAdoptionTest.onlyTheFirstPeriodIsIncomplete`. Two tests of `DamagedMeterTest` expect a larger amount in their incomplete period, since all that the new log holds is now measured.

## Cost

The mirror reads the new log twice.

## After a return to old disks

The adopted log then has the same ids, so `PeriodTables.isOfFormerLog` matched it too, and every later damage left its open period incomplete. A period that closed after the last recorded adoption now counts as the present log's.
`DamageAfterAdoptionTest.damageLongAfterAReturnToOldDisksCostsNoPeriod` shows it. Releases before 0.4.0 recorded no adoption, so after theirs such a period needs the archive.
