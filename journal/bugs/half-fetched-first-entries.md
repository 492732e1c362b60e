# Release 0.2.0 takes half-fetched first entries for a gap

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of the fixes to the archive
- **Cases:** mirror8/half-fetched-first-entries

## How it showed

The fetch of the log's first entries was cut short. After a rollback, `archive --verify` of 0.2.0 exited 1 with a gap before the archive's first base. No export or complete period was wrong.

## Cause

It came with the fix for [the first month's proof](first-month-cannot-be-proved.md). The fetched files are named with the others, and 0.2.0 takes any hole between files for a gap.

## Fix

None has been tried. The files could be named in a manifest field of their own until they reach the archive's start, but 0.2.0 would delete them as leftovers.
Dropping them when the fetch ends early would lose the proof of the periods that they do cover.

## Tests

`GapFillerTest.halfFetchedFirstEntriesAreNoGapToTheSecondRelease`, which is expected to fail.

## What remains

The false alarm shows during the fetch, and after a trimmed log or a small disk has ended it early, until the first base expires. Verify such an archive with this release.
