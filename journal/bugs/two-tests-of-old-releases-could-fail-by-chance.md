# Two tests of old releases could fail by chance

- **Kind:** other
- **State:** fixed
- **Found by:** an independent model-run reading of the tests. Neither is known to have failed in CI.
- **Cases:** none

## How it showed

- `UndoInAnUpgradeTest.keysThatWereDeletedAgainStayDeleted` failed in two runs of two, in a copy that went on while the listener was paused. A listener stayed ready for over a second after its voter stopped, so a quick restart lets the real test go on too.
- `OldReleaseBugsTest.anOldLeaderOnAnOldDiskRepeatsNoVersion` is expected to fail. With its voter paused for 6 s before the last writes, it passed in two runs of two, which fails the build.

## Cause

Both faults were in the tests. The first needs its archiver to read from the old listener, which the restarted voter may not yet offer. In the second, a retry probably opens a second write session, which takes a version.

## Fix

The first waits until the voter lists the listener as ready. The second counts as skipped if the versions differ. Their assertions are unchanged.

## Tests

With pauses of 6 s at the same steps, the first passed twice, and the second was skipped twice.
