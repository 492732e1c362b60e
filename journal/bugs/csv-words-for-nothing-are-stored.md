# `import` stores `NA` as an etag, and refuses objects named like subtotals

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the inputs of imports
- **Cases:** none; see the tests

## How it showed

A file as R writes it gave records the etag `NA`, and a location decoded from that word, with exit 0. Rows for `reports/2025 totals` and `Sum of All Fears.mp4`, with times but no etags, were bad.

## Cause

`CsvRows` knew too few words for a missing value, and its labels of pivot tables matched ordinary names.

## Fix

`NA`, `N/A`, `#N/A`, `nan`, `(null)` and `undefined` make a bad row too. A pivot table's label counts only in a row without a time.

## Tests

`ReadingTest.theWordsOfRAndSpreadsheetsForNothingAreBadRows` and `anObjectWithATimeMayBeNamedLikeASubtotal`.

## Cost

A real value that is one of those words needs JSON Lines.
