# A second reset leaves wrong periods complete

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of billing
- **Cases:** bills15/second-reset-forgets-the-jump

## How it showed

Clocks jumped 30 s ahead, and `reset-time` followed a correction of 18 s. The cluster was down for 12 s, and a second reset followed the last correction.
Periods between the first reset and the outage kept `complete` 1, one with a thousandth of its true sum.

## Cause

`TimeTables.addReset` deletes every recorded jump, though the reset may have undone only a part of them. The outage then explains the second reset alone.
`MisdatedWrites` forgets its jumps in the same way.

## Tests

The tests of `PartialResetTest` are expected to fail.

## What remains

A reset that does not match the jumps before it should leave the difference on record, so that the next one doubts every period since.
