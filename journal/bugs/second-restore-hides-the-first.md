# A second restore lets the old archive complete the first one's periods

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to exact periods
- **Cases:** testing/cases/bills/second-restore-hides-the-first

## How it showed

Callers moved to a restored cluster while the old one ran on. Before `adopt`, the new cluster was itself backed up and restored.
`repair` with the old archive then completed five periods with 5 bytes, where 1 GB had been held.

## Cause

[`time-restored`](idle-old-cluster-completes-its-successors-periods.md) told only of the last restore, and `adopt` took it that callers could not have moved before then.

## Fix

Backups carry the setting, and each restore adds its time. `adopt` takes the earliest that came after the database's own cluster is known to have existed: at its adoption, or else at the end of the first period.
Pins carry the setting with the others, so their field `restored_ms` is gone.

Keeping only the first restore's time was rejected, since every later restore would then need `--served-until`.

## Tests

Two more rows of `PeriodRepairTest.norAnythingAfterTheNewClusterMayHaveBegun`, and `ClockStepRecordTest.aRestoredLogTellsForGoodWhenItBegan`.
An independent model-run review, by reading, accepted the change to the latter as stricter. It makes both old assertions on the setting that replaced the field, and adds a second restore.

Each part of the fix was taken out, and a test failed each time.

| Change | What fails |
|---|---|
| `adopt` takes only the last restore | The third row |
| It also counts restores from before the database's cluster | The fourth row |
| Pins and backups leave the setting out | `ClockStepRecordTest`, after the first restore |
| A restore overwrites the setting | The same, after the second |

## Cost

14 bytes in backups and pins for each restore. Releases 0.3.0 and 0.4.0 restore and archive the setting unread.

## The fix in 0.6.0

A cluster in between left no trace if it ran 0.4.0, or if the last one was not restored from it. Nothing can rule such a cluster out, so a former cluster's archive now completes a period only with `--served-until`.
That deleted the recording of restores, and all that `adopt` inferred from it. `PeriodRepairTest.norAnythingUnlessTheOperatorSaysWhenTheyLeft` replaces the tests above.
