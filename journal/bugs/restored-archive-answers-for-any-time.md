# A restored cluster's archive answers for any past time

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the manual's procedures
- **Cases:** user/restored-archive-answers-for-any-past-time

## How it showed

An archiver that was waiting when restored voters started began its archive in 1970. `export --time` for any moment before the restore gave the restored data.

## Cause

A log's time is 0 until its first write, and `Archive.indexAt` took that for a real time.

## Fix

`indexAt` refuses a time before the first entry that has one, unless the namespace was empty until then, as a new cluster's is. That also mends archives that are already stored.

## Tests

`ReplayTest.aRestoredLogHoldsNoTimeBeforeItsFirstWrite`.

## Cost

None.
