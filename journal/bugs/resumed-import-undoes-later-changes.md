# A resumed import undoes what clients changed between its runs

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to `import`, `compare` and `export`

## How it showed

An import of 110,000 rows stopped at a quota of 105,000. Clients changed its first keys, and the command was repeated. With `--revive` it undid their deletes, and with `--overwrite` their puts too.
With `countBlobs` and `--blobs-kept`, it stored blobs that had been announced as free between the runs. Each time it exited with 0.

Release 0.4.0 left those keys alone, so no release has this bug. It was first recorded as a cost, since the options allow as much in a new import. That was wrong: a resumed import applied one row twice, with a confirmed write in between.

## Cause

Since [the fix for rows that were gone](resumed-import-skips-a-removed-bucket.md), a resumed run wrote every row that it did not find, even in chunks that were done.

## Fix

The run still reads those keys, but changes none that the earlier run had finished. A row that is no longer there is unsettled, and the exit code is 4. `EarlierRun` has the rule, with two exceptions:

- A key that was still held back is written. The saved position now lists those keys. Saving no position while any key waits was rejected, since one such key would expose every later chunk.
- A bucket that the run must make again is filled again, except for rows with blobs, which its removal has freed.

Undoing the earlier fix would have brought back a run that counts missing rows as imported.

## Tests

`ChunkedImportTest`: `aResumedImportKeepsAndReportsWhatClientsChanged`, `aResumedImportStoresNoFreedBlob`, `aResumedImportWritesTheRowsThatWereStillWaiting` and `aResumedImportRecognisesItsOwnRecords`.

Two tests had demanded the bug. The first of those above, and `TransferTest.resumedImportReportsAKeyThatWasDeletedBehindIt`, replace them with the same workloads and seeds. The removed bucket now has a test of its own.

## Cost

After emptying a bucket on purpose, an operator must run the command twice. So must one who has mended the cause for which the first run left a row out.
The saved position can hold about 100,000 keys.

As in 0.4.0, the chunk in which the import stopped is imported anew, so `--overwrite` and `--revive` have their usual meaning there.
