# A PostgreSQL setting garbled the meter's pages

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of Ledgerview and bills
- **Cases:** ledger/postgres-string-setting-corrupts-the-meter

## How it showed

With `standard_conforming_strings` off, each restart found the meter damaged, and its periods were incomplete for good.

## Cause

In the simple protocol the driver writes bytes as `'\x..'`, which that setting reads as escapes.

## Fix

Each writing transaction turns the setting on for itself.

## Tests

`PostgresTest.bytesAreStoredAsTheyAreWhereStringsAreNotStandard`.

## Cost

None.
