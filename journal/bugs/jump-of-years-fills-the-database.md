# A jump of years fills the database, and its alert hides real gaps

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of billing, as a lead
- **Cases:** none

## How it showed

A sole voter's clock jumped ten years ahead, with 100 buckets and daily periods. The mirror stored 365,000 rows, and its SQLite file grew to 15 MB. For 40,000 buckets that would be 6 GB.

In a test, the gauge of the last incomplete period kept its future time after `reset-time`. So `QuarryLedgerviewIncompletePeriod` would fire until then.

## Cause

An entry closes every period up to its time. The gauge took the latest end of any that was not exact.

## Fix

The gauge leaves out a period whose end a later reset has undone. `WrongClocksTest.aJumpThatWasResetHidesNoLaterGapFromTheAlert` shows it.

## The fix in 0.6.0

A period gets no rows if a recorded step skipped all of it, and it lies in the future by the mirror's clock. It is stored as unmeasured, so an archive can still complete it if the mirror's clock was the wrong one.
Ten years then cost 3,650 short rows, whatever the number of buckets. `WrongClocksTest.norDoesItLeaveRowsForEachPeriodThatItSpanned` had been expected to fail.

One long period for the jump was rejected, since it would lie partly in every later month. Waiting for the doubt to end would stop billing meanwhile. A mirror whose clock makes the same jump still stores the rows.
