# A damaged file before a gap stops the archiver

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the archive's fixes
- **Cases:** archive5/damaged-file-before-gap-stops-archiver

## How it showed

The file before a gap was a byte short. Once a node could fill the gap, the archiver exited at every start. No release had this.

## Cause

`BlockWriter.canGrow` threw for any short or missing file, though a filling has no need of it.

## Fix

A filling starts a new file after one that is not as it was written. Only damage to the archive's last file stops the archiver, as in 0.2.0.

## Tests

`GapFillerTest.aDamagedFileBeforeAGapStopsNeitherItsFillingNorTheArchiver`.

## Cost

None.
