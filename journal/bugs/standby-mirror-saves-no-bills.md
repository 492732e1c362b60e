# A standby mirror that ran through a reboot saves no bills

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to exact periods
- **Cases:** testing/cases/bills/corrections-after-reboots

## How it showed

The active mirror stopped with the sole voter, whose clock came up 8 s ahead. A standby ran throughout, and took over. `reset-time` still voided all of January's 20 days.

## Cause

Only the mirror that drove the meter took [readings of the clocks](correction-after-a-reboot-voids-past-bills.md).

## Fix

A standby takes a reading whenever it sees a new commit of a meter that has caught up.

## Tests

The case with `--standby`, and `TrueBillsTest.aStandbyThatRanThroughTheRebootKnowsItToo`.

## Cost

No further query. A standby looks twice a second, so its readings are later by that and by the commit's own time.
