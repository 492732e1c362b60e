# A disk that was full for a moment cost the archive its first base

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** operator7/full-disk-costs-first-base

## How it showed

The archive's disk filled during the first base, and was enlarged at once. Neither the archiver nor the node stopped, but the moments until the second try were a gap for good.

## Cause

On any I/O error, the copy released its pin along with its partial file. The pin takes no room on that disk.

## Fix

The partial file still goes, and the pin stays while there are moments to which only it leads. Tries are at most five minutes apart, within the lease.
A pin whose store differs from the log's count or digest is still released, or the archiver would copy it for ever.

## Tests

`MomentsTest.aDiskThatIsFullForAWhileDoesNotCostTheFirstBase`, `aFullDiskKeepsNoPinForMomentsThatHaveABase` and `aPinOfADamagedStoreIsNotTriedAgain`.

## Cost

While the archive has no room for such a base, one node keeps its pin, and so the files that it has since replaced.
