# A small correction after a reboot voids a month of exact bills

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of the fixes to small steps and drift
- **Cases:** testing/cases/clocks/correction-after-a-reboot-voids-past-bills

## How it showed

On February 3, a sole voter's machine rebooted in a minute, with its clock 8 s ahead. The clock was stepped back once the voter ran, as a time daemon does.
After `reset-time`, none of January's 20 exact days was exact, and `bill` refused the month. Release 0.4.0 marks only the time since the reboot.

## Cause

[Since outages no longer hide a drift](small-steps-and-drift-leave-bills-exact.md), a restart explains a step back of up to 268 s only if the step undoes at least half of it.

## Why it is open

No fix was built. A clock that drifted 8 s ahead in January, and whose time daemon first starts at the reboot, gives the voter the same readings, and January is then wrong.
So taking a step soon after a restart for that restart's would bring back the wrong exact bill, which is worse.

Only the operator can know. `reset-time` could take their word that the clocks were right until the restart. Today it refuses `--were-right` after a step back.
