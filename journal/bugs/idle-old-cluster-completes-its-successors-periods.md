# An idle old cluster's archive completes its successor's periods

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of the fixes to Ledgerview
- **Cases:** evidence/idle-old-cluster-completes-its-successors-periods

## How it showed

Callers moved to a restored cluster while the old one ran on with its archiver. The new log was cut before `adopt`, which had no `--served-since`.
`repair` with the old archive then completed the periods between the move and `adopt`: 10,000 byte-ms for 2,000,000,010,000. 0.4.0 does the same.

It did so even with `--served-until` and the true time of the move.

## Cause

`AdoptionTable.isLeftBy` gives a period to the old log if the meter has measured nothing of the new one in it. That is also so when the new log's entries were gone.
`--served-until` only added periods to those.

## Fix

With `--served-until`, no period that ends later is completed. `PeriodRepairTest.theOldArchiveCompletesNothingAfterTheCallersLeft` shows it, and so does the case with `--until`.

## What remains

Without the flag, the bill is still wrong. No fix has been tried. `repair` could ask for the flag unless the old archive has a write after the period.
A quiet cluster that is lost would then need the flag too, where 0.4.0's manual needs none. That could be avoided if a cluster told `adopt` when it was restored.
