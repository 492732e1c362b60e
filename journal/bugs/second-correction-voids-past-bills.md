# A second correction after a reboot voids the month that the first had spared

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to exact periods
- **Cases:** testing/cases/bills/corrections-after-reboots

## How it showed

A clock came up 8 s ahead in two reboots, two days apart. A mirror [kept January exact](correction-after-a-reboot-voids-past-bills.md) after the first, but restarted in the second.
`reset-time` then refused `--were-right`, and without it voided January.

## Cause

A confirmation is recorded like a restart at the start of its doubt, since the operator may be wrong. So the second step seemed to be explained by a restart of a month ago, and no time was left to vouch for.

## Fix

`explainingRestartMs` leaves out the confirmation of a step back that doubted a month. `status` then offers `--were-right` for the time until the first real restart of the last 31 days. The default is unchanged.

## Tests

The case with `--twice`, and `ClockStepRecordTest.itTellsThemApartAfterTheNextRestartToo`.

## Cost

None. The days between the two reboots are still marked, unless a mirror ran through the second.
