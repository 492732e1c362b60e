# Long folder names made the mirror run out of heap

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of Ledgerview
- **Cases:** ledger/long-prefixes-crash-the-mirror

## How it showed

With `--prefix-depth 16` on PostgreSQL, 60,000 objects under folders of 990 bytes ended the mirror with `OutOfMemoryError` at each start. That stopped billing too.

## Cause

A batch was bounded by its rows, 250,000, and not by their bytes.

## Fix

`RowChanges.size` counts 128 bytes of keys as a row, if that gives more. The mirror, `verify` and a cut all bound their memory by it.

## Tests

`HeavyInputTest.longPrefixesFillABatchByTheirBytes`.

## Cost

Views with long keys commit more often, and `export` and `verify` find them "too far behind" sooner.
