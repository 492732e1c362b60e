# What a failed command leaves behind blocks later ones

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of the operator's tools
- **Cases:** testing/cases/operator/failed-add-blocks-every-revocation, testing/cases/operator/interrupted-backup-blocks-backups-after-a-restore, testing/cases/operator/failed-restore-cannot-be-run-again

## How it showed

- After one `credentials add` on a full disk, `revoke`, `renew`, `list` and `add` all failed.
- After a killed `backup` and a redone restore, the same backup failed each time.
- A `restore --listener-dir` that was killed between its folders was refused when repeated.
- Seen once each: a kill while the launcher wrote `commands.jsa` made later commands warn, a half-zeroed file crashed them, and lack of room for it made a successful `rm` exit with 1.

## Cause

- `Authority` makes a credential's folder before its certificate, and requires one in every folder.
- `ClusterCopy` compares a saved scan's index before its history.
- `BulkLoad` refuses the folder that the first run finished.
- The launcher does not replace a damaged file.

## Fix

- A record's folder without a certificate is passed over. Nothing is handed out before that certificate is written.
- A scan that is ahead of its pin counts as one of another log, and the backup scans again.
- A load keeps `quarry-meta.unfinished` in every folder until all are whole, and a repeat replaces a folder that has it. A node's start deletes it.
- The launcher's fix has [its own entry](archive-of-classes-fails-commands.md).

## Tests

`BulkLoadTest.aLoadThatLeavesAnyFolderUnfinishedCanBeRunAgain`, `CredentialsTest.anAddThatFailedBeforeItsCertificateBlocksNoRevocation` and `ClusterCopyTest.aScanThatIsAheadOfItsPinIsOfAnotherLog`.
