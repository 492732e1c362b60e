# `compare` misjudges times, and skips empty inventories

- **Kind:** wrong answer
- **State:** fixed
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

## Fix

The invariant: *a key is the same only if its bucket's one inventory proves it, and no verdict depends on another bucket's files.*

- `InventoryTimes` gives each bucket that a manifest, a row or `--bucket` names the time of its own inventory. It refuses two inventories of a bucket, and one with a row from a week after its time.
- Times are compared both ways, and so are locations. A row without a time, and a key in several files, are undecided.
- An unlisted record counts as changed only if the log shows its write. Its own time is believed only if the log is too short, and not if it is in the future.
- With a short log, a rename is known by `placedMs`, and a difference in anything but size, etag or time is undecided.
- `ChangesSince` searches again when the log is trimmed under it, and returns the time from which it has missed nothing.

We did not require etags. The proxy serves none that was not recorded, and the size and time are still checked.

## Tests

`CompareTest`, from `noBucketsVerdictDependsOnAnothersManifest` on.

## Cost

An inventory without times no longer passes. A store that dates a long upload by its start must record that time. New keys now cost a reading of the log.

## What remains

With a short log, a later put that brings an old time of its own counts as a difference. That clears the mark, which is the safe side.
