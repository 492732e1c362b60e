# One zeroed sector costs the change stream other, sound segments

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the change stream
- **Cases:** testing/cases/stream/zeroed-sector-costs-sound-segments

## How it showed

In the only long log, 4 KiB of a middle segment became zeros. That should cost [the rest of that segment](flipped-bit-leaves-a-gap.md).
Of 24 acknowledged puts in other files, a listener no longer served the 6 in the next segment, and a voter the 14 in all earlier segments. With one flipped bit instead, both served all 24.

## Cause

A listener seldom syncs, so the zeros pass for a tear, and the fault is noticed only when the next segment does not follow. `LogRecovery.soundStretches` then begins a new stretch after that next file, and not with it.

`LogSalvage.keepLeadingTo` keeps only the stretch that holds a voter's note of commits, since another may have been voided.

## Fix

A file that does not follow is scanned again, as the start of a new stretch. A voter keeps every stretch, as a listener does, and [the eras prove each entry](kept-log-gives-a-lost-branch.md#fix) when it is read.

## Tests

`DetachedProofTest.aZeroedSectorCostsOnlyTheRestOfItsFile`, and the seeded model there.
