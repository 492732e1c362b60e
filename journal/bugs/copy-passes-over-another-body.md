# `cp -r --if-absent` took a target with another body for a copy

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to retries
- **Cases:** none

## How it showed

A source and its target had one size and location, no etag, and different inline bodies. The command copied nothing, and exited with 0.

## Cause

[The test for copies without etags](copy-without-etags-never-finishes.md) accepted an equal location without looking at the bodies.

## Fix

If both records have bodies, those decide.

## Test and cost

`CopyInterfacesTest.aTargetWithTheSourcesLocationAndAnotherBodyIsNoCopy`. It costs nothing.
