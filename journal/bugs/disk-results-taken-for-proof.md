# Some tools take one disk result for proof

- **Kind:** lost data
- **State:** narrowed
- **Found by:** a model-run reading of backups and rescues
- **Cases:** none

## How it showed

These come from reading.

- Exports were synced, but not read back.
- `BaseCopier.readFinished` deleted an unlisted base after one failed read.

## Cause

The fixes of [backups](backup-reports-success-after-a-failed-write.md), [rescues](bad-sector-in-an-unneeded-segment-stops-the-rescue.md) and [failed reads](one-failed-read-deletes-a-cold-segment.md) did not reach these places.

## Fix

- `ExportFile` syncs the export, reads all of it, and compares its length and checksum with what was written. Only then does the file get its name.
- An unlisted base is deleted only if its bytes can be read and it fails its checks twice, or after the disk has failed in three attempts. Counting attempts for every failure was tried first, and kept a plainly damaged base from being copied again while its pin lasted.

## Cost

An export is read once more. The read may come from the page cache, as a backup's does.

## What remains

- `backup --data-dir` stops, with a warning, at damage inside a needed segment, even if the store has that entry. More than one bad bit in `identity` or `state/live` also stops it.
- Restored stores are synced, but not read back.

## Tests

`ExportFileTest.aByteThatTheDiskGotWrongFailsTheExport`, and `FinishedBaseTest`.
