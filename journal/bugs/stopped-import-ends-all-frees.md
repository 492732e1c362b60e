# After a stopped import, a bucket never frees a blob again

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of deferred frees
- **Cases:** none

## How it showed

A quota stopped the import of a cluster's own export. As the runbook says, the quota was raised and the import was repeated, and it exited with 0.
The bucket stayed in a migration, so no later delete announced its blob. No release had this bug.

## Cause

Such an import begins a migration, and only a run that both began it and succeeded would finish it. That had cost only tombstones, until [migrations began to defer frees](import-frees-a-renamed-objects-blob.md).

## Fix

`OwnMigrations` finishes them when the import fails, too. For a run that is killed or loses the cluster, it notes each migration's version in a file beside the import's position, and the same command takes over those that are still open.
Either half alone falls short: the runbook repeats the import with a new export, whose file has another name.

## Tests

`StoppedImportTest`.

## Cost

One read and one small file write for each migration that is begun. An import that has lost its cluster waits for one more timeout before it exits.

## What remains

After a kill, the operator must still run `migration finish`, as the import's first notice says, if the next command differs or the state folder is read-only.
