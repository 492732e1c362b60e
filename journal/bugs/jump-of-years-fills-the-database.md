# A jump of years fills the database, and its alert hides real gaps

- **Kind:** other
- **State:** narrowed
- **Found by:** independent model-run testing of billing, as a lead
- **Cases:** none

## How it showed

A sole voter's clock jumped ten years ahead, with 100 buckets and daily periods. The mirror stored 365,000 rows, and its SQLite file grew to 15 MB. For 40,000 buckets that would be 6 GB.

In a test, the gauge of the last incomplete period kept its future time after `reset-time`. So `QuarryLedgerviewIncompletePeriod` would fire until then.

## Cause

An entry closes every period up to its time. The gauge took the latest end of any that was not exact.

## Fix

The gauge leaves out a period whose end a later reset has undone. `WrongClocksTest.aJumpThatWasResetHidesNoLaterGapFromTheAlert` shows it.

## What remains

The rows are still stored. They make no bill wrong, and can be pruned. `WrongClocksTest.norDoesItLeaveRowsForEachPeriodThatItSpanned` is expected to fail.

No fix was built. One long period for the jump would lie partly in every later month, and so refuse each bill. It would also break the promise of a row for each period if the jump is confirmed.
Waiting for the doubt to end would stop billing meanwhile, and the meter would have to read ahead to learn how it ended.
