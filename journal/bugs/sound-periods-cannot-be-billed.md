# Some sound periods can never be billed

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of bills
- **Cases:** ledger/loaded-cluster-is-not-billed-from-its-start, ledger/restart-spoils-confirmed-jump-for-good

## How it showed

- In a cluster that `load` or `restore` made, the hours before the first mirror got no period, though the log had every entry.
- Every voter restarted between a jump of 60 s and its `reset-time`, and three days were marked as closed early.
- Once the mirror has measured a standby's days, [the old archive cannot complete them](adopted-log-bills-time-it-did-not-serve.md#cost).

## Cause

- A loaded log begins after index 1, and `MeterMirror.onCompacted` does not rewind a meter with no open period.
- `ClockHistory.unwatched` widens the doubt on purpose, since the clocks may have been corrected during the restart. An operator could not vouch for that span.

## Fix

A new meter now goes back to the log's earliest entry, as any other does. `GapsTest.aNewDatabaseMeasuresALogThatBeginsLaterFromItsStart` shows it.

A restart of the processes [is now measured](clocks-that-nobody-watched.md), and widens nothing. After a restart of the machines, `reset-time --were-right` vouches for the span. `ClockStepRecordTest.onlyTheOperatorsWordClearsSeveralJumpsAndRestarts` shows it.

A meter's gap was also stored as a jump, so a later reset marked periods back to it even after it was filled. A replay now takes off the time that it finds. `WrongClocksTest.aFilledGapCountsAsAJumpOnlyIfItHeldOne` shows it.

No log says which cluster took the writes, so `repair --served-until` takes the operator's word, and the old archive then completes the standby's days. `PeriodRepairTest.theOldArchiveCompletesAStandbysPeriodsOnTheOperatorsWord` shows it.

A plain `adopt` marked provisional periods for good. It now changes nothing, and asks whether the old clocks were right or wrong, so a script that adopts may need a flag. `--old-clocks-were-ahead` could not serve for "wrong", since it also lets a slow clock in.
`WrongClocksTest.anAdoptionWithoutAWordOnProvisionalPeriodsChangesNothing` shows it.
