# An emptied bucket kept a line of zero on its bills

- **Kind:** wrong answer
- **State:** fixed before any release had it
- **Found by:** `SeededPeriodsTest`, at seed 3 on PostgreSQL

## How it showed

An exact period had a row of 0 byte-milliseconds for a storage class in which the bucket held nothing. No amount was wrong.

## Cause

An `Account` keeps its bytes as a `long` plus a `BigInteger`, which takes over on overflow. Once it had held 2^63 bytes or more, deletes left the two parts equal and opposite.
Since open uploads have bytes but no objects, `isEmpty` had begun to look at the bytes, and it tested each part by itself.

Our first guess was a row left over from the incomplete version of a period. A trace showed that the meter made the row with no gap involved.

## Fix

`isEmpty` tests the sum. `AccountTest.itIsEmptyAgainAfterHoldingMoreThanALong` failed before the fix.
