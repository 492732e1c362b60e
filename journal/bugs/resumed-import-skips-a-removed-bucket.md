# A resumed import skips the rows of a bucket that it makes again

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/runbook/resumed-import-skips-a-removed-bucket

## How it showed

An `import --overwrite` of 150,000 rows stopped at a quota. The operator emptied and removed the bucket, and repeated the command.
It said that it was resuming, made the bucket again, printed `Imported 150,000 objects` and exited with 0. The bucket had 50,000. Release 0.4.0 does the same.

## Cause

`ResumePoint.holdsIn` checks only that the log still has the note's place. `Importer.store` then skips the noted rows and adds their counts, even if `makeBuckets` finds their bucket missing.
By reading, `--revive` and a plain `rm -r` give the same result.

## Suggested fix

None has been tried. If the options revive keys, resume only when the change stream shows no delete in the import's buckets since the note's `firstIndex`. Starting again is always right.
