# Some tools take one disk result for proof

- **Kind:** lost data
- **State:** fixed
- **Found by:** a model-run reading of backups and rescues
- **Cases:** none

## How it showed

These come from reading.

- Exports were synced, but not read back.
- `BaseCopier.readFinished` deleted an unlisted base after one failed read.
- `backup --data-dir` stopped at damage inside a needed segment, even if the store had that entry. More than one bad bit in `identity` or `state/live` also stopped it.
- Restored stores were synced, but not read back.

## Cause

The fixes of [backups](backup-reports-success-after-a-failed-write.md), [rescues](bad-sector-in-an-unneeded-segment-stops-the-rescue.md) and [failed reads](one-failed-read-deletes-a-cold-segment.md) did not reach these places.

## Fix

- `ExportFile` syncs the export, reads all of it, and compares its length and checksum with what was written. Only then does the file get its name.
- An unlisted base is deleted only if its bytes can be read and it fails its checks twice, or after the disk has failed in three attempts. Counting attempts for every failure was tried first, and kept a plainly damaged base from being copied again while its pin lasted.
- `StoppedLog` goes on at the next whole record after damage, and the hash chain decides whether that leads on. It warns only of damage that may hide a needed entry.
- A bad first sector takes the segment's salt with it. A CRC is linear, so the last whole record shows what the salt does to every frame. Such a segment still voids the entries that it replaced, from its first whole one on.
- Without `state/live`, a rescue reads the furthest store that opens, and warns if there was a choice. With a damaged `identity`, it takes the folder for a voter's, of the cluster `unknown`, and warns.
- `ReadBack` checks a built store against the checksums that it was written with. It then reads the original and each copy with direct I/O. No folder opens unless all pass.

## Cost

An export is read once more. The read may come from the page cache, as a backup's does.

`restore` and `load` read each node's store once from the device, and the first voter's twice more through the cache. That was not timed.

`restore` cannot refuse the old cluster's id for a backup of the cluster `unknown`. The rescue's warning says so.

## Tests

`ExportFileTest.aByteThatTheDiskGotWrongFailsTheExport`, `FinishedBaseTest`, `BulkLoadTest.aByteThatTheDiskGotWrongFailsTheLoad` and `StoppedNodeSourceTest.aSmallFileThatIsWhollyLostHidesNoData`.
`StoppedLogTest` compares the entries and the warning with a model, after each of 3,000 seeded faults.
