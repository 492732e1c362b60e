# Versions repeat after all voters went back to old disks

- **Kind:** lost data
- **State:** fixed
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

## When the clocks go back too

Both logs' leaders can then measure the same number of milliseconds, and give a record the same version. But no process outlives its disk. So each also skips a number below 2^32,
drawn at its start, before the first version that it gives out. Later elections of that process skip only the time.

The lost log may hold such gaps too, and each is worth up to 35 minutes. So within that time of a restart, "above all the lost versions" becomes a chance of 2^-32 for each write to the record, even with true clocks.
That is the chance that a new cluster already has. A gap of 2^40 would pass 2^53 after 16,000 restarts, where this one takes four million.
The test is `RestoredVersionsTest.versionsDifferThoughTheClocksWentBackWithTheDisks`.

## What remains

Nothing. A leader of 0.4.0 skipped only the time, and one of 0.3.0 nothing, but [neither runs beside this release](../only-the-previous-release.md).
