# A small correction after a reboot voids a month of exact bills

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to small steps and drift
- **Cases:** testing/cases/clocks/correction-after-a-reboot-voids-past-bills

## How it showed

On February 3, a sole voter's machine rebooted in a minute, with its clock 8 s ahead. The clock was stepped back once the voter ran, as a time daemon does.
After `reset-time`, none of January's 20 exact days was exact, and `bill` refused the month. Release 0.4.0 marks only the time since the reboot.

## Cause

[Since outages no longer hide a drift](small-steps-and-drift-leave-bills-exact.md), a restart explains a step back of up to 268 s only if the step undoes at least half of it.

## Fix

A clock that drifted 8 s ahead in January, and whose time daemon first starts at the reboot, gives the voter the same readings. January is then wrong. So the cluster's doubt stays, and two others can narrow it.

- A mirror that ran through the outage has measured it with its own monotonic clock (`ClockReadings`). If the log's time before the outage, plus what has passed since, is within 2.5 s of the time that `reset-time` confirms, the clocks were right then.
  The mirror stores that in `ledgerview_clock_checks`, and billing, `repair` and `verify --archive` begin the doubt there.
- Where the mirrors rebooted too, `status` offers `reset-time --were-right`, the operator's word that the clocks were right until the restart.

The shipped systemd unit also starts after `time-sync.target`.

| Option that was not built | Why |
|---|---|
| Blame the restart for a step soon after it | That is just when a daemon corrects a drift too |
| Blame it for a small step | The wrong bill would only be smaller |
| Compare with the database's wall clock | It may be the voter's own |
| Judge at the step, and not at `reset-time` | The mirror may hear of it late, and nobody has yet said that the new time is right |

## Tests

`TrueBillsTest.aCorrectionAfterARebootVoidsThePastUnlessThatIsKnownToBeRight` runs both twins, with and without each witness. `ClockStepRecordTest.unlessItTellsARestartsErrorFromADrift` covers the flag.
The case passes unchanged, and so does its twin, `clocks/old-restart-hides-a-drift`.

## Cost

One more table. The month is provisional until `reset-time`, and without either witness that still voids it. Only the flag narrows the doubt for an archive's `--time`.
A reading can be late by a listener's lag and the mirror's own delay, 2 s each, so at worst a drift of 6.5 s passes for none.

## The fix in 0.6.0

A mirror that heard of `reset-time` over 2.5 s late took the entry's time for the present. No reading then agreed, and the month was voided.

It now asks for the log's present time before it marks anything. Nobody has confirmed that time, and the voter may have rebooted again with the same wrong clock, so it counts only if the mirror's wall clock agrees.
`TrueBillsTest.andOneThatHearsOfItSecondsLate` had been expected to fail.
