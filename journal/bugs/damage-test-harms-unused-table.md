# `OperationsTest` can damage a table that nobody reads

- **Kind:** other
- **State:** fixed
- **Found by:** a full run of the tests on a loaded machine
- **Cases:** none

## How it showed

Once, a voter did not notice the flipped bit within two minutes.

## Cause

The test took the largest table anywhere under `state`, checkpoints included, and the store may have compacted that one away. This is an inference: the run's logs were not kept. In 24 more runs it chose a checkpoint's table once, and none failed.

## Fix

It takes the largest table of the live store. Its limits are unchanged.

## Tests

The test itself.

## Cost

None.
