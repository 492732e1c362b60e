# Wrong clocks are misjudged during an upgrade, or at an adoption

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to clocks and adoptions
- **Cases:** jump-back-beside-old-followers-leaves-bill-exact, adopt-keeps-bills-of-clocks-that-were-ahead, adopt-on-the-slow-machine-voids-every-past-bill

## How it showed

- A new leader with followers of 0.4.0 recorded no jump back, and 1.50 h was billed as an exact 2.50 h. Release 0.4.0 alone records it.
- A clock that was 30 s ahead was corrected after `adopt`, and the wrong month stayed exact. Release 0.4.0 refuses that bill.
- With SQLite, `adopt` on a machine that was ten minutes slow marked all 85 exact days as closed early.
- A write that was decided just after a long pause, before any new ack, got the time from before the pause.

## Cause

- Since [the fix of jumps](jump-at-an-election-leaves-a-bill-exact.md), `VoterClocks.mayBeLate` does not ask the leader's own clock, and old pongs have none.
- Since [the fix of adoptions](adopted-log-bills-time-it-did-not-serve.md), `DoubtTable.markAfter` keeps all the new log's doubts from the former periods, and not only inherited ones.
- `Database.reachedMs` gives 0 if the database's clock is behind the meter, and SQLite's clock is that of `adopt` itself.

## Fix

- While any voter's pongs have no clock, the leader's own clock shows a step back, as in 0.4.0. Timing an old voter's acks by its pongs was rejected, since a pause between stamping and sending would pass for a jump.
- Only a doubt that began before the former log's last period ended spares that log's periods.
- `adopt` also goes by the database's clock at the last commit, unless the old cluster doubted its own time. If the old cluster and SQLite shared a clock that was ahead, the database looks just the same, so the operator must say so with `--old-clocks-were-ahead`.
- `Exactness` states the rule for a period once. `bill`, `verify` and `repair` call it, and the mirror and `adopt` mark periods by its condition.

## Cost

During an upgrade, a long pause under a leader with a slow clock can again be recorded as a jump. A restored cluster whose own clock was ahead puts the former log's last 31 days in doubt, as in 0.4.0.

## Tests

`VoterClocksTest.besideAVoterWhosePongsHaveNoClockTheLeadersOwnShowsAStepBack`, `WrongClocksTest.aStepBackAfterAnAdoptionPutsTheFormerLogsPeriodsInDoubtToo`,
`GapsTest.norIsOneWhoseClockTheDatabaseNowSharesUnlessTheOldOneIsSaidToHaveBeenAhead` and `ExactnessTest`.

## A write after a pause

A leader with no readings held the log's time, and acks that had waited in its sockets passed for new ones.

Now a leader that has heard nobody for a second, by either of its clocks, decides no write until it has new readings (`Silence`). An ack is new if it follows the answer to a new ping, which also holds for voters of 0.4.0.
The leader waits up to a second for all that it heard before, and up to two for a majority. An entry that has been open for a second takes no more writes.

The first write after such a silence waits about two heartbeats, or 0.1 s. Going by the leader's own clocks would cost nothing, but they cannot tell a pause from [their own leap](one-machines-clock-voids-past-bills.md).
A first version forgot the expected time after any silence, and so followed the only other clock when that stepped back just then. It now takes off only the silence's length.

`TrueTimeTest.soHasOneJustAfterAPauseOfEveryVoter` fails on 38 of 40 seeds without the fix.
