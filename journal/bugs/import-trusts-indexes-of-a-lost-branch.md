# `import` trusts indexes from before the voters went back to old disks

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/operator/export-of-a-lost-branch-revives-a-deleted-key, testing/cases/operator/import-resumes-past-rows-that-are-gone

## How it showed

A sole voter went back to an image of its machine. Both imports then exited with 0.

- The last export from before the loss brought back a key that a client had deleted since, with its location.
- An import that the loss had interrupted resumed from its note, and reported 400,000 objects. The cluster had 300,000.

After a restore in place of the image, both are right.

## Cause

Both branches have one history id, and neither file has a hash or an era. `OwnExports.isOwn` accepts the export once the new log has passed its index, and `LoggedDeletes` reads only what follows that index.
`ResumePoint` does not say where in the log its rows are.

## Fix

`Branch` asks the cluster whether a stored place is still in its log.

- **An export** has the log's hash in its first line. If the cluster refuses that hash, or has not reached the index, the export is from elsewhere. Its index then orders it against neither the cluster nor the new branch's exports. Release 0.4.0 ignores the field, so the version stays.
- **A note** has a cursor that covers its rows. Unless the cluster confirms it, the import starts again.
- **A half-written backup** was resumed by its history id alone, and now gets the same check. That was found by reading. `testing/cases/operator/backup-resumes-on-a-lost-branch` shows it.

An era would outlast the log, where a hash does not. But an archive keeps no eras, and its export is the same, byte for byte, as a live one at that index. So [some exports cannot be checked](unchecked-export-of-a-lost-branch.md).

## Cost

One read of changes for each export and each resumption, and below format level 3 for each chunk. An import that 0.4.0 began starts again.

## Tests

`OldDisksTest.anExportOfWhatWasLostIsFromElsewhere`, `aBackupResumesOnlyIfItsLogIsStillThere` and `anImportResumesOnlyIfItsRowsAreStillThere`.
