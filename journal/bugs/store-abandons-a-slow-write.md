# The example store gave up a write that took over an hour

- **Kind:** other
- **State:** fixed
- **Found by:** model-run reading of the example store

## How it showed

By reading: a body of 5 GiB at under 1.5 MB/s got 503 at its end, on every attempt.

## Cause

The collector took any hidden upload of that age for a dead writer's.

## Fix

While bytes arrive, `Staging` hands the blob to a new upload every ten minutes.

## Test

`ObjectStoreMishapsTest.aWriterThatIsAliveKeepsItsUploadYoung`. No write of an hour was run.
