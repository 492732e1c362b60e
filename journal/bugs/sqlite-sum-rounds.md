# SQLite's `sum` rounds amounts past 64 bits

- **Kind:** wrong answer
- **State:** assumed
- **Found by:** the manual, which gave it as a caveat
- **Cases:** none

## How it showed

Past 2⁶³ − 1, `bytes` and `byte_ms` are stored as decimal text. A user's `sum` over such a cell gives a floating-point number. Ledgerview's own commands are exact.

## Cause

SQLite has no wider integer. Its `sum` fails when integers overflow, but turns any other value into a float.

## Fix

The manual gives a query with the shell's `decimal_sum`, which is exact at any size. Where that function is missing, the query fails.

Two other ways were considered, and not built. A view that raises an error at such a cell would also stop the programs that read it exactly today, and 107 TB for a day is an ordinary bucket.
Columns for the high and low digits would change what `SELECT *` gives, and leave `sum(byte_ms)` as it is.

Release 0.4.0 adds those two columns in a view of their own, `summable_usage_periods`, split at 10⁹. SQLite's own `sum` of each is exact or fails.
Putting them in the place of `byte_ms` was rejected: it would break every query of 0.3.0's manual, to mend one part in 10¹⁶. `bytes` got no such view, since it passes 2⁶³ only at 9 EB.

## Tests

`ManualSqlTest.aSumPastSixtyFourBitsIsExact` and `plainSumsOfThePeriodsTwoIntegersAreExact` run the manual's queries.

## Cost

None.

## What remains

A user's own `sum` or `+` over such a cell still rounds, to about 16 digits. No stored value can both be read exactly and make `sum` fail, so this is [an assumption](../../docs/concepts/guarantees.md#other-software).

`ManualSqlTest.aPlainSumPastSixtyFourBitsIsExactOrFails` is expected to fail.
