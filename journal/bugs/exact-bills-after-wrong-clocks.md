# Bills were wrong after wrong clocks, and said that they were exact

- **Kind:** wrong answer
- **State:** assumed
- **Found by:** a model-run review of bills, and independent model-run testing of known limits and of leads
- **Cases:** known/bill-exact-after-unseen-reset-time, leads/month-stays-exact-after-clock-jump, known/usage-periods-wrong-after-reset-time

## How it showed

- `reset-time` was run while the mirror was behind the log. `bill` exited with 0 and `complete` true, with a thousandth of the true sum.
- Clocks jumped over a month's end, and were reset after the true midnight. A bucket that was emptied at noon was billed for the whole day.
- `usage_periods` kept `complete` 1 for periods that had closed early, and clearing `closed_early` by hand made `bill` take them.

## Cause

A reset marked only the periods that end after the time that it sets, and only if the meter read its entry. The mark was in neither
the documented `complete` column nor a checksum.

## Fix

- The meter records each forward step of more than 5 s, by period. `TimeStep.firstInDoubt` tells from those since when the clocks may have been
  ahead, and a reset marks every period from there. Taking only the latest step that is large enough was rejected: an outage while the
  clocks are wrong looks the same, and would hide the real one.
- The cluster keeps every reset as a setting, `time-reset/N`, which pins and backups carry. After a gap the meter asks for them before it goes on.
  The last reset alone would not do, since a second, small one would hide the first.
- `complete` in the three SQL views is 0 for a marked period. `marks_checksum` covers `closed_early` and `repeated`.
- `bill --allow-incomplete` takes an incomplete repeat before a period that closed early.

Independent model-run testing of this fix found two faults in the migration from format 2, which recorded no jumps. No jump explained the first reset, real or
imagined after a restart, so every period ever closed was marked. The migration now stands in for an earlier reset, which bounds the doubt to 31 days. And a dump of
format 2 that was put back left the new tables behind, which hid the missing columns. The column is now what counts. `BillingFixtureTest` has both.

A jump over whole periods leaves its trace in format 2 too, since one entry closed them all. So a reset by more than two periods marks only from where such a jump
can have been, even if an outage followed. And the meter stores its last entry's time, so that a restart soon after a reset no longer makes up a second one, which forgot the recorded jumps.

Independent model-run testing of billing gave a lead: jumps of 8 s and 10 s, and a reset 2.5 s late, left a wrong period complete. The log's time stands still
while it is ahead, so the reset fell short of the jumps' sum, and the second explained it alone. An earlier jump counted only if it was as long as the reset.
Now every jump of the 31 days before a reset counts. That also covers an outage after several jumps, whose test had been expected to fail.

## Tests

`WrongClocksTest`, `BillTest`, `BillingFixtureTest` for the migration, and `WritePipelineTest.everyResetIsKeptAmongTheSettingsThatAPinGives`.
Three tests had asserted the bug: that a marked period keeps `complete` 1, that the early period wins over its repeat, and that a period
which a jump closed stays exact. The first two now assert the opposite. The third has its jump inside the open period, as its name says.
`PeriodsTest.timeThatPassesAgainAfterAResetIsMeasuredBesideTheClosedPeriods` began with a jump of 15 s, which now counts. It logs that time in steps, and asserts the same.

## Cost

The database is at format 3, which mirrors of 0.2.0 refuse. A reset may mark periods that were right: back to the first outage of more than 5 s in the 31 days
before it, and after a drift back to the previous reset. Their amounts stay, and `--allow-incomplete` gives them. Each reset keeps about 70 bytes of settings.

## The fix in 0.4.0

All of the above left a bill exact if nobody ran `reset-time`, or ran it late. Such a log is the very log of an outage, so no rule on the log alone could do better.
The leader [logs each step of the clocks](../clock-steps.md). Periods from there are provisional until the step is confirmed, and marked for good if it is undone.
A reset then marks only that span, and no longer the outages before it. `bill` also refuses a period that has not ended by its own machine's clock.
The migration marks [what 0.2.0 left unmarked](periods-left-unmarked-by-0.2.0.md).

`WrongClocksTest.aJumpThatIsWaitedOutLeavesNoPeriodExact` had been expected to fail. It passes now that its model of the cluster logs the step, as `ClockStepsTest` shows that a leader does.

## The fix at format level 2

At first steps were logged only from level 3, in the belief that 0.3.0 could not read the record. So at level 2 a jump that nobody reset left its periods exact.

| Option | Judgement |
|---|---|
| The mirror doubts every jump below level 3 until it is confirmed | Each election of over 5 s in a rolling upgrade would stop billing, and so would every old outage in a log that is read again. Not built |
| The leader logs the step at level 2 | 0.3.0 stores a setting of any name. But it leaves this one out of its change stream and its pins, so a mirror that reads from it misses the step |
| That, and the mirror reads the settings once a minute | Built, and wrong on real processes: the mirror read from the voter of 0.3.0, and all 367 periods were complete until its next check |
| **That, and the mirror asks at each jump** | Until a node of 0.4.0 answers, periods from the jump are provisional. Periods that are already stored stay as they are, and an outage needs no confirmation |

A leader of 0.3.0 may have let a jump pass. So outages are not put into `time-restarts` below level 3, where one could be taken for the cause of that jump.
And if the cluster can only guess 31 days, the mirror still marks from an older jump that it has recorded. The cost is one pin a minute for each active mirror, and one for each page that has a jump.

`WrongClocksTest.norDoesOneBeforeTheUpgrade` keeps its log and its assertion, and now says that its node is of 0.3.0. `ClockStepRecordTest` covers the leader at level 2.
The simulator's `EntryLevels` now allows the two settings at level 2. That rests on a run of real builds under libfaketime, in which a voter of 0.3.0 applied the record,
another went back to 0.3.0 with it, and 0.3.0 found a backup that held it whole.

## The fix in 0.6.0

A period is exact only if [a mirror's clock has confirmed its times](../outside-clock.md).

## What remains

An error passes only if the reader shares it, or if it begins and ends without a step while no reader runs. That is [an assumption](../assumptions.md). Jumps under a leader of 0.3.0 have [their own entry](clocks-that-nobody-watched.md#what-remains).
