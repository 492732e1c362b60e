# A bill's CSV left classes such as `1/2` for spreadsheets to change

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of Ledgerview and bills
- **Cases:** ledger/bill-csv-leaves-number-like-classes-bare

## How it showed

`1/2`, `50%` and `1E+5` got no leading apostrophe.

## Cause

The pattern knew only the characters of bucket names.

## Fix

A name with a digit and any other sign gets the apostrophe too, and so does one that begins with `#`.

## Tests

`CsvTest`.

## Cost

Programs must drop the apostrophe from these classes too, as the manual says.
