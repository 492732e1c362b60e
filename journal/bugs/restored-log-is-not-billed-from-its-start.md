# After `adopt`, a restored log is not billed from its start

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of restores
- **Cases:** restore5/adopt-skips-new-log-before-archive

## How it showed

The time from a restore to the new archive's first base, or to the build of `bucket_usage`, was never measured, though the log had every entry.

## Cause

`Rewind` read after index 0. A restored log begins after its backup's index, so that was always refused. The test's cluster had a log from index 1.

## Fix

After a refusal, `LogStart` finds the earliest index that any node can still be read from, and the meter goes back to it if it is before the archive's base. A damaged meter does the same.

## Tests

`GapsTest.aRestoredClusterIsBilledFromWhereItsLogBegins`.

## Cost

Up to 15 reads of changes for each hexadecimal digit of the index. While a node is down, each such round waits for it. If the log is trimmed meanwhile, only the later half of what is left is measured, so that the search ends.
