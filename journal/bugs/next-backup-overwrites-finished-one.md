# The next backup overwrites a finished one

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the fix that keeps `backup` from replacing a file. No release has it
- **Cases:** none

## How it showed

`backup` was killed between giving the file its name and removing the temporary one. The file was moved away, and the next backup to that name rewrote it.

## Cause

`DurableFiles.renameToNew` links and then unlinks, and `PartialBackup` took up the second name as its own unfinished file.

## Fix

`PartialBackup` drops a file that has another name. The archive's manifest did so already.

The first form of this fix unlinked the file before it took the lock. Independent model-run testing of backups (backup-names-another-runs-unfinished-file) gave a running backup a second name with `cp -al`:
a second command then made a new file, which the first named as its own. Now the lock comes first, and a command checks that the file is still its own before each checkpoint and at the end.

## Tests

`BackupWriterTest.aSecondNameMadeWhileABackupRunsLetsNoOtherCommandIn` and `aBackupWhoseFileWasRemovedDoesNotNameAnothersAsItsOwn`.

`BackupWriterTest.aFinishedBackupThatACrashLeftLinkedIsNotWrittenAgain`.

## Cost

None.
