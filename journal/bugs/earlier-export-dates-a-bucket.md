# An earlier export gave a bucket its time

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of import
- **Cases:** earlier-export-gives-bucket-its-time

## How it showed

`import tuesday.jsonl monday.jsonl` gave a bucket that had been deleted and made again between them the first one's `createdMs`.

## Cause

Exports were put in order for objects only. Of a bucket's rows, the last that was read won.

## Fix

`InputBucket.addRow` keeps the row of the later export of one log.

## Tests

`ImportOrderTest.theLaterExportGivesABucketItsTime`.

## Cost

None.
