# `verify --archive --month` passed a month whose periods had been deleted

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors, from the code; the case of a first clock that was ahead, by that of the operator's tools

## How it showed

With one of a month's periods deleted from the database, it printed "No row differs" and exited with 0. `bill` did report the hole.

If a cluster began with its clocks ahead and `reset-time` went back before period 1, both missed the deletion of the earliest periods in period 1's
month: `bill` exited with 0 and too small an amount.

## Cause

It checked only the periods that it found. `bill` took all time before the month's earliest period for time before the log, if the month held period 1.

## Fix

It also fails if closed time of the month has no period, counted from the database's earliest period on. The flaws that `bill` names would not do:
they also count a period that crosses the month's end, which can be verified. Without `--month` nothing is asked for, and pruned periods still pass.

Both commands excuse the start of a month only if no period is earlier than the month's earliest, and no number is missing up to the last one that starts
at that time (`MonthCoverage.hasEarliest`).

## Failed attempts

The first fix took period 1 for the earliest. After such a reset it failed the sound month in which the cluster really began, and shared `bill`'s mistake.

## Tests

`FirstPeriodTest.aMonthIsProvedFromItOnUnlessAPeriodWasDeleted`, and in `BillTest`, `aDeletedPeriodIsMissed` and `noPeriodIsMissedAfterALateStartOrAResetOrAcrossAMonthsEnd`.
For the first clock, in `BillTest`: `noPeriodIsMissedAfterAFirstClockThatWasAhead`, `aMonthsEarliestPeriodsAreMissedAfterAFirstClockThatWasAhead` and
`aFirstMonthIsWholeWhateverIsDeletedFromTheNext`.

## Cost

A month that is partly pruned now fails. So does a cluster's first month if a period from before a reset to its start has been deleted, even one of a later month.
The JSON report has a new field, `uncoveredMs`.
