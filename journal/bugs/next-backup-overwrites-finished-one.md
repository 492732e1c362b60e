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

## Tests

`BackupWriterTest.aFinishedBackupThatACrashLeftLinkedIsNotWrittenAgain`.

## Cost

None.
