# A resumed import skips the rows of a bucket that it makes again

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/runbook/resumed-import-skips-a-removed-bucket

## How it showed

An `import --overwrite` of 150,000 rows stopped at a quota. The operator emptied and removed the bucket, and repeated the command.
It said that it was resuming, made the bucket again, printed `Imported 150,000 objects` and exited with 0. The bucket had 50,000. Release 0.4.0 does the same.

## Cause

`ResumePoint.holdsIn` checks only that the log still has the note's place. `Importer.store` then skips the noted rows and adds their counts, even if `makeBuckets` finds their bucket missing.
By reading, `--revive` and a plain `rm -r` give the same result.

## Fix

A run counts only rows that it has itself written or read. The note keeps no counts, and no row is skipped. Before the note's position the import reads first, and does not write an equal record again, even with `--overwrite`.
That covers a removed bucket, deletes, renames and overwrites. It also covers rows that the first run left out for a cause that has since been mended.

The first idea was to skip if the change stream shows no delete. It was not built: it misses overwrites, and must read all of the import's own writes from a log that may be trimmed.

## Tests

`ChunkedImportTest` makes seeded changes between the two runs. `TransferTest` had asserted that a resumed `--revive` counts a deleted key as written and leaves it deleted; it now expects the key.

An independent model-run review accepted that change, from `stoppedImportResumesBehindItsLastChunk` to `resumedImportBringsBackKeysOfEveryChunk`. The old assertion demanded the bug: of two deleted keys, `--revive` brought back only the one in the later chunk. The new test has the same workload, and its assertions are as exact.
Alone it would also pass if the note were ignored. `ChunkedImportTest.aResumedImportWritesExactlyTheRowsThatAreNotThere` covers that, since untouched records must keep their versions under `--overwrite`. Together they are as strict.

## Cost

A resumed import reads every key that is done, and reports it as unchanged. On a busy machine with one voter, a run that checked 1,000,000 rows took 11.9 s, and the run that had stored them 12.9 s. So resuming saves writes, but little time.

The first form of this fix wrote the missing rows again, and so [undid clients' changes](resumed-import-undoes-later-changes.md). They are now reported instead, unless the run has made their bucket. The two tests above were replaced then, and `aResumedImportFillsABucketThatItMakesAgain` shows this bug.
