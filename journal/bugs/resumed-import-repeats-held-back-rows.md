# A resumed import writes held-back rows a second time

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the fix to resumed imports
- **Cases:** testing/cases/runbook/resumed-import-repeats-held-back-rows

## How it showed

`import --overwrite --blobs-kept` of 110,000 rows gave its first 1,000 keys other counted blobs, and stopped at a quota. A client put one of those keys and deleted another.
The repeated command undid both, and exited with 0. The `import` of 0.4.0 kept both.

## Cause

[The saved position](resumed-import-undoes-later-changes.md) lists the keys that still wait. They are written after the last position is saved, so the next run took them for unwritten.

## Fix

The position gives the version of each key that waits to lose a blob. A key with another version, or none, counts as finished.

## Tests

`ChunkedImportTest.aRowThatWaitedIsNotWrittenTwice`.

## Cost

The position file has one more number for each waiting key.

## What remained in 0.5.0

A key of a batch that a quota refused has no saved version, so its row is imported anew, like those after the position. A version would not be enough: a new key that was written and then deleted looks as it did before.
Saving the position before each held-back batch was not tried. `ChunkedImportTest.aNewKeyThatWaitedForRoomIsNotWrittenTwice` was expected to fail.

## The fix in 0.6.0

The saved position is gone. `--overwrite` needs [a migration](../import-admission.md), in which no row changes a key that a client has written or deleted. `ImportAdmissionModelTest` replaces the tests that the sections above name. Its file is one chunk, so `ChunkedImportTest` keeps those of rows that wait for a later one.
