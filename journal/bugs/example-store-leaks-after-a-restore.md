# The example store keeps dead blobs after a restore

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of the example store
- **Cases:** testing/cases/tools/example-store-never-sweeps-after-a-restore

## How it showed

After a restore, a deleted object's blob outlasted the new collector's sweep.

## Cause

A sweep considers only names that begin with `BlobFolder.ownPrefix`. That is derived from the cluster's id, which a restore changes.
