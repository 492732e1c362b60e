# A gap hides the wrong bills of an old mirror

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of bills
- **Cases:** bills/gap-hides-an-old-mirrors-wrong-bills

## How it showed

A mirror of 0.3.0 followed nodes of 0.4.0, and skipped a part of 500 GB. Its next entries left the log before it was upgraded. The periods that it had closed stayed exact, with 1 GB of 501.

## Cause

After a gap the meter takes new totals, before it has been [compared with the cluster's](old-mirror-leaves-a-wrong-meter.md). The cluster cannot tell what it held before the gap, so the first comparison agrees.

## Fix

The migration notes that the meter comes from format 3 or earlier. A comparison that agrees clears the note, and so does a cluster below format level 3, which has nothing to skip. If a gap comes first, the earlier periods become incomplete.
Voiding every unchecked period at a gap was rejected, since it would also void the sound bills of mirrors of 0.4.0.

## Cost

Sound periods become incomplete too, if `upgrade` ran before the mirror was upgraded and the mirror then meets a gap. `ledgerview repair --archive` completes them.

## Tests

`WrongMeterTest.aGapSpoilsEarlierPeriodsOnlyIfTheirMirrorMayHaveSkippedSomething`, and the case.
