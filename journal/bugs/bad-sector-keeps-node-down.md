# One unreadable sector keeps a node down

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of the core on a failing block device
- **Cases:** sectors/bad-sector-keeps-voter-down, sectors/bad-sector-stops-listener-for-good

## How it showed

A voter never opened its folder, or a node stopped and reopened without end. Wrong bytes in the same sector healed.

## Cause

A read error is never taken for damage.

## Fix

None has been tried. Count it as damage once it repeats at one place after a reopening, while other files can be read. One error must not count.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
