# `verify --archive --month` passed a month whose periods had been deleted

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors, from the code

## How it showed

With one of a month's periods deleted from the database, it printed "No row differs" and exited with 0. `bill` did report the hole.

## Cause

It checked only the periods that it found.

## Fix

It also fails if closed time of the month has no period, counted from the database's first period on. The flaws that `bill` names would not do:
they also count a period that crosses the month's end, which can be verified. Without `--month` nothing is asked for, and pruned periods still pass.

## Tests

`FirstPeriodTest.aMonthIsProvedFromItOnUnlessAPeriodWasDeleted`, and in `BillTest`, `aDeletedPeriodIsMissed` and `noPeriodIsMissedAfterALateStartOrAResetOrAcrossAMonthsEnd`.

## Cost

A month that is partly pruned now fails. The JSON report has a new field, `uncoveredMs`.
