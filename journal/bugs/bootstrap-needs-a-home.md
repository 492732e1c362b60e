# `bootstrap` failed for a user without a home

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to founding
- **Cases:** none

## How it showed

A new cluster could not be founded by a user whose home is `/dev/null`, or a folder that it may not enter, as a service's or a container's can be. `bootstrap` exited with 1, and no flag avoided the look. No release had this bug.

## Cause

[The fix for unused admin folders](bootstrap-founds-a-lost-cluster.md) always read the spare record in the home, though it wrote that only where it could.

## Fix

A user whose home is no folder, or is denied to it, counts as a machine with no record. The other records and the age of the files still apply.
Any other failure stops the command, as does a closed folder inside an open home.

## Tests

`BootstrapTest.aUserWithoutAHomeFoundsIt`, whose three cases failed before, and `aClosedFolderInAnOpenHomeMayHoldARecord`.

## Cost

A record in a home that has since been closed to its user is not seen.
