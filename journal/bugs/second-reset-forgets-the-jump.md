# A second reset leaves wrong periods complete

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of billing
- **Cases:** bills15/second-reset-forgets-the-jump

## How it showed

Clocks jumped 30 s ahead, and `reset-time` followed a correction of 18 s. The cluster was down for 12 s, and a second reset followed the last correction.
Periods between the first reset and the outage kept `complete` 1, one with a thousandth of its true sum.

## Cause

`TimeTables.addReset` deleted every recorded jump, though the reset may have undone only a part of them. The outage then explained the second reset alone.
`MisdatedWrites` forgot its jumps in the same way.

## Fix

A reset that does not match the jumps before it leaves the difference on record (`TimeStep.leftOf`), so that the next one doubts every period since.

## Tests

`PartialResetTest` and `MisdatedWritesTest`.

## Cost

A reset that was right, but came late or after an outage, also leaves a difference. A second one within 31 days then marks every period between them.
