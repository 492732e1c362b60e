# Versions repeat after a second restore of one backup

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of the manual's steps
- **Cases:** leads/versions-repeat-after-second-restore, user/second-restore-repeats-versions

## How it showed

A conditional write with a version from the first restore succeeded on another writer's record in the second.

## Cause

`Loader.finish` begins versions at a fixed distance above the backup's.

## Fix

None has been tried. Begin them at a place that depends on the history.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
