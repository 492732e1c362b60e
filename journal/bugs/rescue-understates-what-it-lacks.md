# A rescue understates which writes it lacks

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of backups
- **Cases:** operator/rescue-understates-missing-writes, leads/rescue-of-paused-leader-shows-late-time

## How it showed

`backup --data-dir` named an index and a time before which acknowledged writes were missing.

## Cause

`StoppedNodeSource.replay` gives those of the last entry, which may never have committed.

## Fix

None has been tried. Name the last index that is known to be committed.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
