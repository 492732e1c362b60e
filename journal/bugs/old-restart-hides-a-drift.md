# A restart of months ago hides a drift, and a wrong bill stays exact

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to small steps and drift
- **Cases:** testing/cases/clocks/old-restart-hides-a-drift

## How it showed

A voter's machine was down for 40 s in October, and for 130 s in February. Its clock, which had drifted 40 s ahead, was then set right.
January's bill stayed exact, with 3,558 s for 3,598 s. Without October's restart it was refused.

## Cause

`TimeStep.mayUndoDrift` ruled out a drift if any recorded restart fitted the step back, however old. But `firstInDoubt` began the doubt at February's, which was long enough by itself.

## Fix

A restart can explain a step back only if the doubt reaches back to it.

## Tests

`ClockHistoryTest.oneThatIsTooOldToBeInDoubtHidesNoDrift`.
