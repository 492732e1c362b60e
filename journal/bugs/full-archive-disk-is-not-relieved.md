# A shorter retention does not relieve the archive's full disk

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** independent model-run testing of the archive's fixes
- **Cases:** archive5/full-disk-not-relieved-by-shorter-retention

## How it showed

A start with a shorter `--retention` stored it, and died on its first block. Later starts kept the expired files for a base interval of running
time, which they never got. No release had this.

## Cause

That the retention had just been shortened was known only in memory, and the first block was written before anything was deleted.

## Fix

The manifest records it, and a start deletes before its first block. A block that cannot be written also ends the wait of files that have
expired, and a start removes an unfinished first block before it writes the manifest.

## Tests

`ArchiveCopyTest.aShorterRetentionGivesRoomThoughTheFirstStartWithItFails` and `expiredFilesAreNotKeptForCopiesOnADiskThatTakesNoMoreChanges`.

## Cost

A copy that is under way when a write fails may lack expired files, and must be made again. The manifest has one more field, which 0.2.0 ignores.

## What remains

The disk must have room for a manifest, as for 0.2.0. Deleting first would leave a manifest that names missing files.
`ArchiveCopyTest.aShorterRetentionGivesRoomOnADiskThatTakesNoManifest` is expected to fail.
