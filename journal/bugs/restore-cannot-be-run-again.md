# A restore cannot be run again

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of restores
- **Cases:** leads/killed-restore-cannot-be-run-again, operator/second-restore-is-refused

## How it showed

After a killed or a mistaken restore, the next was refused, and the message led to a voter that never became ready.

## Cause

`ReplicaStorage.format` takes its own unfinished folder and start mark for those of a voter that has run.

## Fix

None has been tried. Mark a restore as unfinished while it runs, and name the way out.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
