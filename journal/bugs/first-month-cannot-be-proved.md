# A cluster's first month cannot be proved

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of the manual's steps
- **Cases:** user/first-month-cannot-be-proved

## How it showed

`verify --archive` refused the first period, though the archiver was started before the cluster.

## Cause

`Archiver.create` always starts at a pin, so the archive never reaches back to the log's beginning.

## Fix

None has been tried. Start at the beginning while the log still has it.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
