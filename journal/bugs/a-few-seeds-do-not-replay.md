# A few seeds of the simulator do not replay exactly

- **Kind:** other
- **State:** fixed
- **Found by:** comparing two sweeps of the same 4,000 seeds
- **Cases:** none

## How it showed

The sweeps counted different numbers of events. Seeds 1752 and 2041 told different stories from run to run, though each story passed. A failure of such a seed could have come and gone.

## Cause

When a listener's kept ranges changed, `Preload` released its runs' pages in the order of a hash map whose keys are hashed by identity.

## Fix

The map keeps the order of insertion. It has one entry for each run, and no read or write uses it.

## Tests

No test guards it. Before the fix, both seeds gave different stories under `-XX:hashCode=0`, `3` and `5`. After it, each counts the same events under all three.
