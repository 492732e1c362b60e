# A slow mirror calls misdated periods exact

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of Ledgerview
- **Cases:** ledger/slow-commits-hide-a-slow-clock, which is kept outside this repository

## How it showed

PostgreSQL's syncs took 1.5 s, while the voter's clocks drifted 20 s behind and back. Some 300 puts that were dated over 15 s too early lay in exact periods, though the mirror had run all along.
With right clocks, a mirror whose commits took over 5 s confirmed no period at all.

## Cause

The meter compared the clocks only when it had caught up. An agreement needs two readings within 5 s, but a dispute of a slow clock needs several within 2.5 s of each other.
So a slow meter could agree and not dispute, and its next agreement confirmed all the time before it. A meter that waited for its database compared nothing. The archiver had the same condition.

## Fix

`ClockWatch` reads the newest entry twice a second, on a thread that waits only for the cluster, in the mirror and in the archiver. Each finding has the index at which it was made, and waits in `ClockFindings`.
The reader takes them up in the log's order, so it ends with just what a quick reader would have. They are kept until they are stored, since a commit may fail.
Each commit also stores the disputes that the reader has yet to reach, so they outlive a crash.

| Other option | Why not, on paper |
|---|---|
| The thread keeps its own record, which each commit merges by time | Times repeat after a reset, and the merge would put back what `confirm-clocks` has lifted |
| Agree only as rarely as a dispute is possible | A slow mirror would then confirm nothing |

Until then [a file keeps them](killed-mirror-forgets-a-drift.md).

## Tests

`WitnessedBillsTest.aMirrorThatWaitsForItsDatabaseConfirmsNoDrift` and `andConfirmsRightClocksThoughEachCommitTakesSevenSeconds`, `WitnessedMomentsTest.soIsOneThatComesAndGoesWhileTheArchiverWaitsForItsDisk`,
and the seeded `WallClockTest.aSlowReaderEndsWithWhatAQuickOneFinds`.

## Cost

A thread and up to four bounded-stale reads a second, for each mirror and archiver. Findings that wait take under a megabyte a day.
