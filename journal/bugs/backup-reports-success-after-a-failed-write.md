# A backup reports success although one of its writes failed

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of disks
- **Cases:** disks/backup-reports-success-after-a-failed-write

## How it showed

One write request to the backup's disk failed, and its pages left the cache. `backup` exited with 0, and `restore` refused the file for a wrong checksum.

## Cause

Each range waited for its turn in a file that was never synced, and only a sync reports a failed write-back. Its zeros were copied into the backup.
The count and the digest had been summed in memory. A resumed backup also trusted its earlier part unread.

## Fix

A range's file is synced. `BackupWriter.write` then syncs the whole backup and reads it against its checksums, count and digest, before it gets its name.
One that fails is not resumed. The reading uses the descriptor that holds the lock: opening the file by name and closing it would have released the lock.

The same mistake elsewhere:

| File | Finding |
|---|---|
| An export's spool of parts | Had neither a sync nor a checksum. Each upload's parts now have a CRC32C. |
| Exports, small files, and a restore's copies of a store | Were closed, opened again and then synced. Linux need not tell a new descriptor of an earlier failure. `DurableFiles.write` now opens the descriptor that syncs before the first write. |
| Bases | Are written without range files, synced and read back. They are still read after they are named, so that a restart meanwhile does not lose a base whose pin is gone. |
| A scan's spool, sorted files, a downloaded backup | Are not always synced, but every block has a checksum, and their rows are compared with the log's digest. |

## Cost

A backup is read once more, on one thread, and each range costs one more sync. Exports and restored stores are synced, but not read back.

## Tests

`BackupWriterTest`: `aFailedWriteOfAWaitingRangeFailsTheBackup` and `aBackupThatCannotBeReadBackGetsNoNameAndIsNotResumed`. `PartSpoolTest`.
