# Small steps and drift of most clocks leave wrong bills exact

- **Kind:** wrong answer
- **State:** assumed
- **Found by:** a model-run review of bills
- **Cases:** none

## How it showed

Only in tests. All voters' clocks moved 20 s in steps of up to 3 s, and nothing was in doubt.
And when clocks that had drifted ahead were set back, an earlier outage was taken for the cause, so the periods before it stayed exact.

## Cause

`ClockWatch` forgave any difference that grew by under one part in eight, since a time daemon may slew the leader's clocks that fast.
Any outage that was at least as long as a step back explained it.

## Fix

- A slew moves both clocks of a machine, and a step only its wall clock. Each voter sums its own small steps (`SmallSteps`), and tells them in pongs. What most voters saw is not forgiven, so it adds up until it is logged as a step. A sole voter does the same.
- A step back of up to 268 s is what a drift of 100 parts in a million gives in 31 days. It now marks those days, unless it undoes at least half of the recorded jumps that explain it (`TimeStep.mayUndoDrift`). The mirror and the archive judge the resets of releases before 0.4.0 in the same way.

| Option that was not built | Why |
|---|---|
| Forgive only one part in a thousand | A slew of the leader's clocks alone would put a month in doubt |
| One signed sum of small steps | Steps that undo a logged step would be forgiven |
| Mark 31 days at every step back | Clocks that came up an hour ahead would void the month before the restart |

A first version asked for a match to within 5 s. It voided sound periods after late resets, as `WrongClocksTest.jumpsAddUp` and `PeriodsTest` showed. A half is a judgement, since a late reset and a drift can look the same.

## Cost

Pongs have two more fields. If most clocks are corrected by steps of over 3.6 s an hour, periods become provisional.
Clocks that came up a minute ahead in a longer reboot of every machine, and are set back, now void 31 days and not just the time since then.
So does a short reset by an old release that came very late, and the mirror then marks back to the previous reset.

## Tests

`TrueTimeTest.smallStepsAddUpOnlyIfMostClocksMakeThem`, `ClockStepsTest.aLongerRestartDoesNotExplainAStepBackThatADriftCanExplain`, and `WrongClocksTest.anOutageDoesNotHideADrift`, which had been expected to fail.

## The fix in 0.6.0

No rule among the voters can see a drift, since each has a twin with right clocks in which they read just the same. So [a clock outside them](../outside-clock.md) must agree before a period is exact. `WitnessedBillsTest` replaces `ClockStepsTest.aDriftOfEveryClockIsInDoubt`, which asked the voters to notice.

## What remains

An error passes only if the reader shares it, or if it begins and ends without a step while no reader runs. That is [an assumption](../assumptions.md). Records still get the wrong time, so `LogTimeTest.aSoleVotersWrongClockIsIgnored` is expected to fail.
