# The log's first entries fill the archive's disk

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to the archive
- **Cases:** mirror8/first-entries-fill-the-archives-disk

## How it showed

A new archiver exited with "No space left", and again at each start, on a disk that was ample for its retention. No release had this bug.

## Cause

It came with the fix for [the first month's proof](first-month-cannot-be-proved.md). The first entries were fetched whatever the free room, and a shorter retention did not free them until a second base was past it.

## Fix

`GapFiller` stops before the first entries take over a quarter of the room that would be free without them. It counts what earlier runs fetched, so restarts take no more.
A shorter retention drops them as soon as the first base is past it.

## Tests

`GapFillerTest.theFirstEntriesTakeAtMostAQuarterOfTheFreeRoom` and `aShorterRetentionFreesTheFirstEntriesAtOnce`.

## Cost

On such a disk the archive cannot prove the periods before its first base. The archiver warns, and tries again at its next start. What it has fetched stays until the first base expires.
