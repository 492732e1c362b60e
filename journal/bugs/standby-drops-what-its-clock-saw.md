# A mirror that stands by drops what its clock saw

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** independent model-run testing of [the clock's own thread](slow-reader-misses-a-drift.md)
- **Cases:** standby-drops-what-its-clock-saw, which is kept outside this repository

## How it showed

Of two mirrors, one was paused and PostgreSQL was down, while the voter's clocks drifted 20 s ahead and back. The other mirror ran throughout, but the paused one committed first afterwards.
In two runs of two, every put that was dated over 15 s too late lay in an exact period.

## Cause

A mirror that is not at work drops its findings up to the stored index. It took for granted that the mirror which got there had seen the same.

## Fix

Before it drops a finding that disagrees, and that no stored dispute covers, it stores its own dispute under the meter's lock. That changes the meter's version, as `confirm-clocks` does, so the working mirror loads the meter again and keeps the dispute.
Each finding is handed over once, so a later `confirm-clocks` lasts. Only findings up to the stored index count, so the meter has advanced between any two such writes.
A mirror that takes over does the same for the index that it loads, which may be later than the one that it had looked at.

| Other option | Why not, on paper |
|---|---|
| The working mirror merges the stored disputes into each commit | It could not tell a standby's dispute from its own provisional one, which it lifts once the archive answers |
| A period waits for every mirror's word | A mirror that is gone would stop all bills |

## What remains

The periods are exact for as long as the only mirror that saw the drift cannot reach the database, and for good if it [loses its disk](killed-mirror-forgets-a-drift.md#what-remains) first. The mirrors have no other way to hear of each other.
The case looks at just that moment, so it still fails as written. In a run that went on looking, all 141 misdated puts lay in exact periods as the standby's link recovered, and none did a second later.
Closing it needs a record of the running mirrors in the database, and a limit on the wait for one that is silent.

## Tests

`WitnessedBillsTest.aStandbyStoresADriftThatThePausedMirrorMissed` and `aStandbyWithAWrongClockStopsNoMeterAndOnlyDelaysBills`.
`aStandbyThatIsStillCutOffKeepsItsDriftFromBeingBilled` shows what remains, and is expected to fail.

## Cost

None while the clocks agree. A dispute that is handed over stops the meter for about 3 s. A standby with a wrong clock now makes periods provisional, as a working mirror does.
One that was cut off during a `confirm-clocks` may dispute that time again.
