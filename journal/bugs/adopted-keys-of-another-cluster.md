# A restored cluster accepted the old cluster's adopted S3 keys

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of credentials
- **Cases:** security/restore-revives-revoked-adopted-key

## How it showed

A new cluster's folders were copied over the old ones. A key that had been revoked before the backup read and deleted objects, and `revoke` could not end it.

## Cause

`init` wrote no `adopted-keys.secret`, so the copy left the old one in place. That file named no cluster, and its key ids are in none of the new cluster's revocations.

## Fix

The file's first line names the cluster, and a node refuses another's. `init` writes an empty one, which replaces an old file of either version.

## Tests

`AdoptedKeysTest.anotherClustersFileIsRefusedAndANewClustersFolderReplacesIt` and `aFileOfTheFirstVersionStillWorks`.

## Cost

The file has version 2, which release 0.2.0 refuses. So nodes are upgraded before they are given a new one.

## What remains

A file that 0.2.0 wrote names no cluster. A node still reads it, but its keys work only once they are adopted again.
