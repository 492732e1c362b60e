# A jump of the log's time at an election left a wrong bill exact

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of bills
- **Cases:** leads/wrong-clocks-leave-a-bill-exact, ledger/clocks-that-jump-in-turn-leave-bill-exact, leads/jump-back-in-an-outage-leaves-a-bill-exact

## How it showed

`bill` charged one hour for three, or three for one, and said that it was exact. The clocks had jumped one after another, or had jumped back during a longer outage, or a failover had left two wrong clocks among three voters.

## Cause

Each leader measured steps from its own first reading. For the time before that, it asked only whether its own wall clock had stepped forward since the last entry.

## Fix

The measure now outlives the leader. About once a second, when an entry commits, the leader makes a `ClockReference` from its anchor. Every voter carries the newest one forward on its monotonic clock, and sends it in its pongs.
A new leader takes it as its anchor, so its first entry is judged like any other. A voter that has restarted gets it from any survivor, even while nobody leads.

| Option | Judgement |
|---|---|
| Commit an entry before a handover | It misses crashes and outages. Not built |
| Let `OwnClockSteps` give steps back too | It misses a change of the majority. It also takes the correction of one fast clock for a step of all, which doubts 31 days. Not built |
| Each voter notes when the last entry arrived | An entry reaches a paused or restarted voter late, which looks like a jump forward. A restarted leader knows nothing. Not built |
| **Send the anchor in pongs** | The round trip bounds the error, and answers that took over 2 s are ignored |

A leader may die between logging a step and spreading its next reference. So the reference leaves out the open steps, and the next leader adds those that were committed. A reference from before a `reset-time` is ignored.

## Cost

A pong grows by about 40 bytes, which earlier releases ignore. No stored format changes. A failover that leaves most running clocks wrong now makes periods provisional.

## Tests

`TrueTimeTest` holds the record against true time on 40 seeds, with steps of any clocks, handovers, cuts, pauses and kills. It also requires that one wrong clock doubts nothing, and that a step counts once.

## What remains

There is no reference after every voter's machine has restarted, if no survivor answers before the first entry, or after a leader of 0.4.0. The new leader then asks its own clock, and [doubts a long jump that it cannot measure](clocks-that-nobody-watched.md).
