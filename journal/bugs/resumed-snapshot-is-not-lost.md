# A resumed snapshot said `UNAVAILABLE` long after its lease

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the Java client

## How it showed

With a lease of 5 s and a dead listener, a resumed snapshot still said `UNAVAILABLE` after 30 s, where `PIN_LOST` was due.

## Cause

A token lacked the lease, so the client assumed the longest, of ten minutes.

## Fix

The client puts the lease into the `Pin` that the token carries. Earlier clients ignore it, and their tokens still count as having the longest.

## Cost

A token is up to 8 characters longer.

## Tests

`SnapshotTest.soIsOneThatWasResumedFromItsToken`.
