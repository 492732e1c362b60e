# A corrupt page of the records of clocks stops billing

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** operations/corrupt-page-of-clock-records-stops-billing

## How it showed

One bit flipped in PostgreSQL's page of `ledgerview_time_resets`, or of `ledgerview_time_jumps`. A new mirror's `usage_periods` stalled, and `bill` and `repair` failed with `invalid page in block 0`.
The copy in `ledgerview_evidence` was untouched, and the manual says that a mirror or `repair` restores the records from it. On 0.4.0 the meter stalls too, but `bill` gives the right amount.

A flipped bit in the copy itself also fails `bill` and `repair`, until a mirror has run.

## Cause

`Evidence.find` reads all five tables and the copy at each commit and bill, and fails if any has a corrupt page. `PageRepair` empties only the copy, and `Database.mendEvidence` fails in a snapshot before it can reach `PageRepair`.

## What remains

No fix has been tried. `PageRepair` could truncate and refill such a table in one transaction, if the copy fits its checksum. `mendEvidence` should take a corrupt page for damage.
