# After many starts without a leader, `--trust-disk` has no effect

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** the simulator, at seed 38533 of `d44f472f`
- **Cases:** none

## How it showed

Three voters at format level 1 were stopped for the upgrade just after their first election. The log named a start of v1, which was not yet verified.
Then v3 lost its log, and v1 started 15 more times with no leader. `status` advised `--trust-disk`. Each time that v1 was given the flag, it logged
`The log names another start of this voter; starting again unverified`, and nobody was elected. Nothing was lost, and only one disk of three was harmed.

## Cause

An unverified voter draws a new start id at every start. `--trust-disk` vouches for its former ids, and counts only if the log names one of them.
`VoterRecord.startAgain` kept 16: the first, which is the last one verified, and the 15 newest. So an id that was named and never verified was dropped
at the 16th start after it. The voter then takes itself for superseded, and gives up the trust. Release 0.3.0 has the same limit.

It took all of these:

1. The cluster loses its leader after the log names a voter's start, and before that voter is verified.
2. That voter starts 16 times before there is a leader again, as it could in a crash loop.
3. No roll call can succeed, and the trusted majority needs that voter. At level 1 one lost disk stops a roll call. At later levels it takes a voter that stays down.

The runbook's first step, to see every voter `ready` before the upgrade, guards against the first. The assumptions do not ask for it.

## Fix

`startAgain` never drops an id that the voter's own log names, in its settled membership or a later one. It also keeps the first 16 ids and the last 16.
Each id that is kept is one under which this disk ran since it was last verified, as before.

The first rule alone looked enough. But a naming commits without its voter's help, so that voter's log may lack it. The first 16 cover that, unless as many starts came before.

That left a naming in the middle of two long runs of starts. But a log can name only a start that has voted or answered a leader, and the `voter` file now records whether this one has.
Past the first 16, ids that cannot be named are not kept, so a crash loop without a leader pushes out nothing. It costs one more save before a rebooted voter's first answer to a leader.
Keeping every id would let a crash loop grow the voter's state and its messages without limit.

## What remains

Over 16 starts that each vote or hear a leader, both before and after the named one, with none of them verified and with no later naming that counts.

`FirstElectionTest.soCanOneIfEachOfThoseStartsHeardALeader` has 20 on each side, and is expected to fail. It passes with 5.

## Tests

`FirstElectionTest.aDiskCanBeTrustedAfterManyStartsWithoutALeader` has three cases, of which the last fails without the first rule. Seed 38533 passes, with the simulated operator unchanged.
`aDiskCanBeTrustedIfOnlyOtherLogsNameAStartInTheMiddleOfMany` failed until ids that cannot be named were left out.

These variants were run once before the fix.

| Level | The third voter | Starts after the named one | Ids kept | Result |
|---|---|---|---|---|
| 1 | Is emptied | 16 | 16 | No leader |
| 1 | Is emptied | 15 | 16 | A write succeeds |
| 1 | Is emptied | 16 | 1,000 | A write succeeds |
| 3 | Is emptied | 16 | 16 | A write succeeds |
| 3 | Stays down | 16 | 16 | No leader |
| 3 | Stays down | 16 | 1,000 | A write succeeds |

The seed passes with 1,000 ids kept and no other change. It was not reproduced on real processes.
