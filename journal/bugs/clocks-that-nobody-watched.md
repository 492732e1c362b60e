# Clocks that nobody watched left wrong bills exact

- **Kind:** wrong answer
- **State:** assumed
- **Found by:** independent model-run testing of known limits and of bills
- **Cases:** leads/wrong-clocks-leave-a-bill-exact

## How it showed

The only voter restarted with a clock that was two hours ahead, and `bill` gave a wrong sum as exact. A jump under a leader of 0.3.0 did the same, also after the upgrade.
An archiver that read from a node of 0.3.0 misdated the moments after a recorded step.

## Cause

A jump that nobody had measured counted as an outage.

## Fix

A jump of over 3 minutes counts as an outage only if a monotonic clock or an operator vouches for it.

- Each voter keeps its `ClockReference` on tmpfs, with the boot id. So restarts of the processes are measured, and need no confirmation however long they take.
- A leader with no reference opens a doubt at a long jump, which `reset-time` confirms.
- Below format level 3, such a leader also logs `time-unwatched`, the span in which 0.3.0 may have led. Pins carry it. The mirror and the archive doubt the time from their first long jump in it, until `reset-time` empties it.
- Below level 3, the archiver notes each jump [of over 3 minutes](short-outage-stops-the-archives-times.md) in the commit that archives it. Later moments are refused until a node of 0.4.0 or later has told the cluster's doubts.

| Option that was not built | Why |
|---|---|
| Doubt every restart that nobody measured | Each reboot of a sole voter would stop its bills |
| Only ask the operator | Every long stop of the processes would need a confirmation |
| Listeners as witnesses | The leader would have to wait for them before its first entry, or doubt periods that were already exact |
| `time-unwatched` among the data's settings | Backups would carry it into clusters that 0.3.0 never led |

## Cost

A voter replaces a small file on tmpfs about once a second. A long power cut costs one `reset-time`, and so does an upgrade from level 2 after a long outage or a mirror's gap. Until then `adopt` marks those periods for good, [unless it confirms them](lost-cluster-cannot-confirm-an-outage.md).
Readers learn of that second confirmation within a minute, and the archiver takes a pin a minute until it comes. Pins and manifests have new fields, which earlier releases ignore.

## Tests

`ClockStepRecordTest`, `ClockFileTest`, `WrongClocksTest` and `WrongClockTest`. `TrueBillsTest` holds a mirror's periods against true time, under seeded steps, outages, reboots, gaps and adoptions.

Three tests had asserted the bug. `ClockStepsTest` expected no doubt after clocks came up an hour ahead, and `ClockStepRecordTest` none after two unmeasured hours.
`WrongClockTest` expected an answer after a jump that only old nodes had seen. The set-up of ledger/verify-proves-month-that-archive-doubts relies on the bug too, so its copy in `testing/cases/adapted.patch` confirms the wrong clock by mistake.

A model-run review read those three changes, and found them as strict as before. `EntryLevels` now allows `time-unwatched` at level 2, and real voters of 0.3.0 and 0.4.0 stored it and restarted.
A mirror of 0.4.0 honoured the new doubt. An archiver of 0.4.0 kept the manifest's `unwatched_time`, though that release's `--time` ignores it.

After the fix, `SeededPeriodsTest` failed on SQLite: seed 3 billed three owners of four. It injects faults into transactions from the seed's own draws, which the meter's new transactions shift. That run had 22 of its 27 s in gaps, and each period agreed with the model.
The test now checks against the model that gaps can have hidden each unbilled owner. It keeps its seeds, and plays up to two more until four have billed every owner.

## The fix in 0.6.0

[A mirror's or archiver's clock](../outside-clock.md) now shows an error that began in a short restart. `WitnessedBillsTest` replaces `ClockStepsTest.soAreOnesThatCameUpAMinuteAhead`.
No node serves below level 3, so the archiver's notes of jumps are gone, and the first leader after such a log writes `time-unwatched`.

## What remains

An error passes only if the reader shares it, or if it begins and ends without a step while no reader runs. That is [an assumption](../assumptions.md).

Old damage stays. If 0.4.0 raised the level, nothing recorded when 0.3.0 led, and its jumps pass for outages. `WrongClocksTest` and `WrongClockTest` each have a test of that, which is expected to fail. `ledgerview_time_jumps` lists the jumps.
