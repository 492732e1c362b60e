# An archive misdates some moments at which the clocks were ahead

- **Kind:** wrong answer
- **State:** assumed
- **Found by:** reading the fix of [a moment that the clocks jumped over](archive-answers-for-a-moment-that-a-clock-jumped-over.md)

## How it showed in 0.3.0

Most voters' clocks were ahead at T. `--time T` or `--until T` then goes by the log's time, and takes an earlier index than the moment's, if:

- the archive holds no `reset-time` yet;
- the clocks stayed wrong for so long that the reset goes back to a time after that of the first entry later than T; or
- the reset lies in a gap that ends after that entry's time, and no base records it. Release 0.2.0 recorded none, and the base after the gap may be unfinished or damaged.

The last also applies to a T after the reset, inside the gap. Name such a moment with `--index`.

## Cause

The log does not tell a jump of the clocks from an outage. A reset proves only that the entries dated after its own time were dated too late.

## Fix

The cluster [records the spans in which its clocks may have been wrong](../clock-steps.md). The manifest keeps the latest record, and each base has it too, so a gap hides nothing.
`--time` and `--until` refuse a moment in such a span, and name the index that the log's time gives.

A reset from below level 3 has no such record. For it the archive uses billing's rule, `TimeStep.firstInDoubt`, on the jumps among its entries.

A base that 0.2.0 served has no `time-reset/` settings, so an old reset could seem to lie in a later gap, and rightly dated moments were refused. A reset that began before the gap's first time no longer counts.

Release 0.2.0 kept its last reset in a setting that no base holds. A pin [now tells it](periods-left-unmarked-by-0.2.0.md), and the manifest keeps the first answer with its index. That reset counts against a gap in which it can lie.
Any gap before it may hide an earlier one, so the moments between a jump of the 31 days before and that gap are refused. If 0.2.0 made no reset, or the gap came after the answer, nothing is refused. Until an answer comes, every gap may hide one.

## A refusal that has to stay

Take an archive whose entries are dated 00:01, with a gap from 00:01 to 00:02, and a reset from 01:00 to 00:00 that no base before the gap shows.

- The clocks jumped and were reset before the archive began. Its entries are dated rightly.
- The clocks were ahead when it began, jumped again in the gap, and were reset there. All of its entries are dated too late.

Both store the same, and an answer that is right for one is wrong for the other. So the archive refuses, says that the time may have been reset, and names `--index`.
`aResetBeforeTheArchiveCannotBeToldFromOneInItsGap` runs both. It replaces `aResetThatTheEarlierBaseOmitsDoesNotCountAgainstALaterGap`, which was expected to fail and demanded an answer.

## Tests

`WrongClockTest`, where `aMomentIsRefusedIfTheClocksStayedWrongForLongerThanTheyJumped` and `aMomentInALongGapThatHidesAnUnrecordedResetIsRefused` had been expected to fail, and `ClockStepTest` on real processes.
It was also run once by hand on the real 0.2.0, with a reset in a gap. That release exported an index from before the jump. This one refused, both before and after its next base, and still gave a moment before the jump.

## Cost

A reset from below level 3 can cost up to 31 days of rightly dated moments, if an outage came before it. `--index` still gives them.

## The fix in 0.6.0

`--time` and `--until` refuse a moment that [the archiver's clock has not confirmed](../outside-clock.md), as `WitnessedMomentsTest` shows. No archiver reads from a node of 0.3.0 any more.

## What remains

An error passes only if the reader shares it, or if it begins and ends without a step while no reader runs. That is [an assumption](../assumptions.md). Moments that an earlier release archived count as confirmed. Jumps under a leader of 0.3.0 have [their own entry](clocks-that-nobody-watched.md#what-remains).
