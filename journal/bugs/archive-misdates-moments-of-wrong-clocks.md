# An archive misdates some moments at which the clocks were ahead

- **Kind:** wrong answer
- **State:** open
- **Found by:** reading the fix of [a moment that the clocks jumped over](archive-answers-for-a-moment-that-a-clock-jumped-over.md)

## How it shows

Most voters' clocks were ahead at T. `--time T` or `--until T` then goes by the log's time, and takes an earlier index than the moment's, if:

- the archive holds no `reset-time` yet;
- the clocks stayed wrong for so long that the reset goes back to a time after that of the first entry later than T; or
- the reset lies in a gap that ends after that entry's time, and no base records it. Release 0.2.0 recorded none, and the base after the gap may be unfinished or damaged.

The last also applies to a T after the reset, inside the gap. Name such a moment with `--index`.

## Cause

The log does not tell a jump of the clocks from an outage. A reset proves only that the entries dated after its own time were dated too late.

## Tests

Expected to fail: `WrongClockTest.aMomentIsRefusedIfTheClocksStayedWrongForLongerThanTheyJumped` and `aMomentInALongGapThatHidesAnUnrecordedResetIsRefused`.

## What remains

No fix was tried. Billing's rule, `TimeStep.firstInDoubt`, would cover the second case, but would refuse up to 31 days of rightly dated moments after any outage.
In the other two the archive looks the same as one of a cluster that was down.

A rightly dated moment can also be refused, as independent model-run testing of the archive found. A base served by release 0.2.0 has no `time-reset/` settings, even if a newer leader recorded one.
If the base after an ordinary gap is served by a newer release, `HiddenResets` takes a reset from before the archive began for one in the gap, and refuses the moments between that reset and the gap.
`--index` still gives them. No fix was tried. Expected to fail: `WrongClockTest.aResetThatTheEarlierBaseOmitsDoesNotCountAgainstALaterGap`.
