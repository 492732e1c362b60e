# `verify --archive` proved a month that the archive doubted

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of bills
- **Cases:** ledger/verify-proves-month-that-archive-doubts

## How it showed

The mirror was down when wrong clocks were corrected. The archive refused `--time` for January, but `verify` found no difference and exited with 0.

## Cause

The verifier asked the archive's doubts only about incomplete periods. The command had its own rule for complete ones, which read only the database's mark.

## Fix

`PeriodVerifier.isMisdated` decides for `verify` and `repair` alike. Asking the doubts alone would not do: `reset-time` cuts a doubt at the true time, so periods that had closed wholly in the future lie outside it.
A later reset to before a period's end counts too.

## Cost

One pass over the archive's list of files for each period.

## Tests

`PeriodRepairTest.anArchiveProvesNoCompletePeriodThatItKnowsToBeMisdated`.
