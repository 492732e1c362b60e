# Versions repeat after all voters went back to old disks

- **Kind:** lost data
- **State:** narrowed
- **Found by:** independent model-run testing
- **Cases:** none

## How it showed

Every voter was started on an old copy of its disk. The new log counted through the same versions as the lost one, and a stale `ifVersion` overwrote
another writer's record in three runs of three.

## Cause

A new leader went on from the last version in its log. Nothing tells it that another log once went on from the same entry.

## Fix

Each new leader skips 2,048 versions for each millisecond since the last entry (`VersionGaps`). No leader gives out versions that fast, and the lost log's own
leaders skipped by the same rule. So the new versions lie above all the lost ones. No format changes, since every payload already carries its serial.

Two cases have no usable time, and get a random gap instead:

| Case | Gap | Why |
|---|---|---|
| The clocks are over 5 s behind the log | Up to 2^32 | Every election takes one until `reset-time`, so it must be small |
| The last entry is over six days old | 2^40, and up to as much again | A clock that jumps 140 years would pass 2^53. A plain cap would give two returns to one image the same versions |

Two simpler rules were weighed on paper. Starting each leader at 2,048 times the time since 1970 makes every version 8 bytes instead of 5, on every listener, and one wrong
clock ends JSON's exact numbers for good. A random gap at every election needs no clock, but the ranges of the two logs would often overlap, and 16 elections would add a byte.

## Tests

`RestoredVersionsTest.afterAReturnToOldDisksVersionsLieAboveAllOfTheLostLog` and `twoReturnsToOneImageDifferWhateverTheClocksSay`. All four cases failed before the fix.

## Cost

An election of one second skips two million versions. A day's stop skips 1.8 × 10^11, which makes versions 6 bytes long.

## What remains

If the clocks went back along with the disks, the two logs' ranges can overlap. A given record then gets its lost version again only if both leaders measured the
same number of milliseconds, or by a like chance. A leader of 0.3.0 skips nothing.
