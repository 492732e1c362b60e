# Some tools take one disk result for proof

- **Kind:** lost data
- **State:** open
- **Found by:** a model-run reading of backups and rescues
- **Cases:** none

## How it showed

These come from reading, and were not run.

- `backup --data-dir` stops, with a warning, at damage inside a needed segment, even if the store has that entry. More than one bad bit in `identity` or `state/live` also stops it.
- Exports and restored stores are synced, but not read back.
- `BaseCopier.readFinished` deletes an unlisted base after one failed read.

## Cause

The fixes of [backups](backup-reports-success-after-a-failed-write.md), [rescues](bad-sector-in-an-unneeded-segment-stops-the-rescue.md) and [failed reads](one-failed-read-deletes-a-cold-segment.md) do not reach these places.
