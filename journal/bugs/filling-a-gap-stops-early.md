# The filling of a billing gap stops early

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of billing's gaps
- **Cases:** restore5/election-after-gap-stops-filling, restore5/length-change-gives-up-gap

## How it showed

Periods stayed incomplete though the archive had their entries, and the gap was forgotten: after an election right behind the gap, and after a change of `--billing-period`. No release had this.

## Cause

Filling ended with the first period whose last index was past the gap. An election's entries have no time, so that could be one of the empty periods before the next timed entry.
The second meter also kept the old length, so its periods fitted none of the stored ones.

## Fix

It ends with the period that holds the first timed entry after the gap. The second meter closes each period where the stored one ends. Nothing is logged as measured if its period did not fit.

## Tests

`GapsTest.anElectionRightAfterAGapDoesNotEndItsFilling` and `norDoesAChangeOfThePeriodsLength`.

Two tests had been loosened along with the filling:

- The fault tests' `ExactPeriods` excused skipped indexes after any complete period. It no longer does if a read found that period complete before the gap's end. With no such read, the history cannot tell it from a filled one.
- Ledgerview's `FaultTest` had lost its replicas that install a snapshot, when the retry moved into the client. It has its former faults and rates again, and reads changes through the client's own routing (`RoutedReads`).

## Cost

One small query for each page of entries that is measured again.
