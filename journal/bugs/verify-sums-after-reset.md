# `verify --archive` gave wrong true sums for the period of a reset

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of Ledgerview and bills
- **Cases:** ledger/verify-archive-wrong-sums-after-reset-time

## How it showed

After a jump of the clocks and `reset-time`, a bucket that had held 1 TB for 18 hours was said to have held nothing. After a jump within the period, `verify` exited with 0.

## Cause

`PeriodVerifier` never let its time go back, so it dated every write after the reset by the wrong clock.

## Fix

Each write counts from its own time. `MisdatedWrites` applies the meter's rule for what a reset puts in doubt, and if a write lies there the period is
reported as not checked. So is one that closed early, unless its time was measured again.

## Tests

`PeriodVerifierTest.theTrueSumsOfAResetsPeriodCountLaterWritesFromTheirOwnTime` and `theTrueSumsAreNotGivenIfAWrongClockDatedAWrite`.

## Cost

`verify --archive --month` exits with 1 for a month with such a period.
