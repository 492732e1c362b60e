# A leap of the leader's own clocks voids a month of exact bills

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing by recorded histories
- **Cases:** testing/cases/histories/one-machines-clock-voids-past-bills

## How it showed

A recorded run advanced its leaders' monotonic clocks, one at a time, and all 173 of its billing periods became provisional.

In the case, both clocks of the leader's machine gain 30 s, as when its clock source leaps. The other two voters stay right, and so does the log's time.
`status` says that "most voters' clocks stepped back by 30 s", and asks for `reset-time`. That closes 20 of 20 exact days early, for good, and `bill` refuses the month that it had given before.
The runbook says that the log ignores one wrong clock. A follower's leap does no harm, nor does a step of the leader's wall clock alone. Release 0.4.0 has the bug too.

## Cause

`ClockWatch.check` compares the voters' median time with one monotonic clock, the leader's. It cannot tell a leap of that clock from a step back of all the others.
A step back that nothing explains marks the last 31 days.

## A fix to try

Record a step only if most voters see it against their own monotonic clocks, and otherwise move the anchor. Acks and pongs already carry `wall_lost_ms`.
That count begins at a process's start, so a voter that has just restarted can speak neither for nor against a step.
