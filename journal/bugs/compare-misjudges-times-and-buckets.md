# `compare` misjudges times, and skips empty inventories

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of imports and engines
- **Cases:** transfer/compare-dates-every-bucket-by-the-oldest-inventory, transfer/compare-skips-a-bucket-with-an-empty-inventory, leads/compare-passes-anything-for-a-manifest-in-seconds, engines/invented-times-make-a-job-read-old-rows, transfer/short-log-makes-compare-clear-a-sound-mark, transfer/compare-fails-while-the-log-is-trimmed

## How it showed

- Records of missing objects passed beside another bucket's older manifest, with an empty manifest, or with one dated in seconds.
- Records with the import's own time passed, and Spark's `modifiedAfter` then read 4 rows for 1.
- With a short log, `compare` cleared a sound mark, or exited with 1 and no verdict.

## Cause

- `Comparer` has one time for all inputs, and starts a bucket only at its first row. `Inventory` believes any `creationTimestamp`.
- `Mismatch.difference` objects only if the object is newer than its record.
- `Mismatch.of` takes `modifiedMs` for the time of the last write, and `ChangesSince.replay` does not catch `CURSOR_COMPACTED`.
