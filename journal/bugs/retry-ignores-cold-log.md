# A retry was told that its previous record was gone, though the cold log had it

- **Kind:** other
- **State:** fixed
- **Found by:** a model-run reading of the manual's caveats
- **Cases:** none

## How it showed

A retry with `returnPrevious` got `previousGone` once its entry had left the leader's log. A writer that frees blobs by that answer leaked one.

## Cause

`DisplacedLookup` did not read the cold log.

## Fix

It does.

## Tests

`WritePathTest.aRetryGetsThePreviousRecordFromTheColdLog`.

## Cost

None. Past the cold log the answer is still `previousGone`, and a collector that follows the change stream frees the blob.
