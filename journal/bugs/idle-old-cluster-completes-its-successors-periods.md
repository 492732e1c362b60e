# An idle old cluster's archive completes its successor's periods

- **Kind:** wrong answer
- **State:** fixed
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

Callers moved at some time between the new log's first entry and `adopt`. Without the operator's word, the old log completes only periods that ended before the first, and the new log only those that began after the second.

A restored or loaded cluster logs the time of its first entry as the setting `time-restored`, and pins tell it. `adopt` stores it. For a cluster that was created empty, it reads the first entry if that is still there.
If the time is unknown, `repair` asks for `--served-until`. If the new cluster has doubted its clocks since, the start of that doubt counts.

| Option | Result |
|---|---|
| Complete nothing that ends after `--served-until` | The first fix. It stays, but left the default wrong |
| Always ask for the flag | An ordinary restore would need it |
| Trust the old log up to its last write | One stray write defeats it, and a quiet cluster that is lost would need the flag |
| Take the first entry that the mirror reads | Nothing says whether the log was cut before it |

The same mistake had a second form. After a return to old disks, both logs have the same ids, so the archive of one that ran on could fill a later gap of the other.
There `repair` now wants the hash at the gap's end to be in the archive, or else `--served-since`.

## Tests

`TrueBillsTest.theOldArchiveCompletesJustThePeriodsThatItsClusterServed` checks both directions. `PeriodRepairTest` has `norAnythingAfterTheNewClusterMayHaveBegun` and `ofTwoLogsWithTheSameIdsOnlyTheAdoptedOneFillsALaterGap`,
and `ClockStepRecordTest` has `aRestoredLogTellsForGoodWhenItBegan`.

## Cost

One setting, one field of pins, and one column of `ledgerview_adoptions`. If 0.4.0 first ran the new cluster, or ran `adopt`, the old archive completes the periods between the two only with `--served-until`.
Periods that 0.4.0 completed wrongly stay as they are.

## Review of the changed tests

An independent model-run review found each as strict as before.

- `EntryLevels` admits `time-restored` below level 3, which is true to 0.3.0. A listener of that release followed a restored cluster at level 2, and the voter was rolled back to it and took writes.
- `EveryTableTest` and `CorruptPagesTest` only gain a column and a row in their fixtures, and no assertion changed. But `began_ms` was 0 there, which is its default, so a repair that dropped it would have passed. It is now 6.
