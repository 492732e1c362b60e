# A slow mirror or archiver stores a dispute as ended, though it goes on

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of [the clock's own thread](slow-reader-misses-a-drift.md)
- **Cases:** slow-mirror-stores-an-open-dispute-as-ended, which is kept outside this repository

## How it showed

PostgreSQL's syncs took 3.5 s, and the voter's clocks began to drift ahead. The mirror stored a dispute, and was killed. The clocks went on to 20 s ahead and came back before it started again.
In three runs of three, all of some 145 puts that were dated over 15 s too late lay in exact periods. With quick syncs, none did.

## Cause

A commit also stores the disputes that the reader has yet to reach. It ended the open one at the last finding, so the next reader's first agreement confirmed all the time after that. A quick reader stores it as open. The archiver shares this code.

## Fix

`ClockFindings.withLaterDisputes` also stores an open dispute from the last finding on. The part before it stays apart, so an earlier agreement that is taken up again cannot lift it.

## Tests

`WallClockTest.aDisputeThatTheReaderHasNotReachedLastsUntilTheNextReaderAgrees`, and the seeded `aSlowReaderEndsWithWhatAQuickOneFinds`.

## Cost

If the meter is loaded again before it has reached the dispute, an earlier agreement may end the open part. That leaves one more period provisional, which `ledgerview confirm-clocks` lifts.
