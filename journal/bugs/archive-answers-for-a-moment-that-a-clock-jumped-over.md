# An archive gives an older namespace for a moment that the clocks jumped over

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools

## How it showed

The clocks jumped an hour ahead, and `reset-time` and later writes fell into a gap of the archive. `export` and `backup` with a `--time` inside the gap gave
the namespace from before the jump, and exited with 0.

With no gap, `export --deleted --time T`, for a T between the jump and its reset, took every delete since the jump. The import then revived a key that had been deleted on purpose.

## Cause

`Archive.indexAt` stopped at the first entry with a later time, which was the jump's. It did not ask whether the log's time later went back before that entry's.

## Fix

`indexAt` refuses if a later gap does that. Either the gap ends at an earlier time, or the base after it has a new `time-reset/` setting, which `HiddenResets` reads.
`--time` and `--until` use `indexAtMoment`, which also refuses if a reset that the archive holds does that. Both name the indexes between which the moment lies.
That range at first ended at the first such reset, and missed the moment if it took two to set the clocks right; it now ends at the last (`WrongClockTest.theRefusalsRangeEndsAtTheLastOfTwoResets`).
`verify --archive` keeps `indexAt`, since it sees such a reset itself and can still check a period without misdated writes.

## Tests

`WrongClockTest.aMomentInAGapThatHidesAResetIsRefused` and `aMomentBetweenAJumpAndItsResetIsRefusedButKeepsItsLogTime`. Two more there show that moments before an ordinary gap are still given.

## Cost

A search by time reads the headers of up to two bases for each later gap. A refusal also reads the last block of each later file that ends before the jump's time. A time between a jump and its reset is refused even if nothing was written then.

## What remains

[Wrong clocks that the archive cannot tell from an outage](archive-misdates-moments-of-wrong-clocks.md).
