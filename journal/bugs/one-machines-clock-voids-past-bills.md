# A leap of the leader's own clocks voids a month of exact bills

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing by recorded histories
- **Cases:** testing/cases/histories/one-machines-clock-voids-past-bills

## How it showed

A recorded run advanced its leaders' monotonic clocks, one at a time, and all 173 of its billing periods became provisional.

In the case, both clocks of the leader's machine gain 30 s, as when its clock source leaps. The other two voters stay right, and so does the log's time.
`status` says that "most voters' clocks stepped back by 30 s", and asks for `reset-time`. That closes 20 of 20 exact days early, for good, and `bill` refuses the month that it had given before.
The runbook says that the log ignores one wrong clock. A follower's leap does no harm, nor does a step of the leader's wall clock alone. Release 0.4.0 has the bug too.

## Cause

`ClockWatch.check` compared the voters' median time with one monotonic clock, the leader's. It could not tell a leap of that clock from a step back of all the others.
A step back that nothing explains marks the last 31 days.
A leap of up to 10 s also moved the log's time, since the leader carried the other voters' readings forward on that clock.

## Fix

No one monotonic clock decides that the wall clocks have stepped.

- Each voter already carries the leader's `ClockReference` on its own monotonic clock, and sends it in pongs. Before it logs a step, the leader asks these witnesses. If most see none, it moves its anchor to theirs.
- A leap just after the leader makes a reference spoils the one that the followers take. So each also tells the median of its last 31.
- With an even split, one side leapt or the other stood still, and nothing can tell which. Neither touches the past, so the doubt begins at the present, and `reset-time` clears it wholly.
- After a leap, the leader [waits for new readings](wrong-clocks-in-an-upgrade-or-adoption.md#a-write-after-a-pause), as after a pause.

| Option that was not built | Why |
|---|---|
| Log a step back only if most voters report a loss in `wall_lost_ms` | It misses a failover that leaves slow clocks in the majority, and clocks that were set while their processes were down |
| A voter refuses a reference that disagrees with its own | A follower whose clock leapt would keep its wrong one, and might lead with it |

## Cost

Pongs have one more field, which earlier releases ignore.

## Tests

`TrueTimeTest` has five tests of leaps, on 40 seeds each. Without the fix, each fails on 24 to 40 of them.

## What remains

Voters of 0.4.0 are no witnesses, so the fix takes effect as they are upgraded.
