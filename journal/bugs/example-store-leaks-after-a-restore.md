# The example store keeps dead blobs after a restore

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the example store
- **Cases:** testing/cases/tools/example-store-never-sweeps-after-a-restore

## How it showed

After a restore, a deleted object's blob outlasted the new collector's sweep.

## Cause

A sweep considers only names that begin with `BlobFolder.ownPrefix`. That is derived from the cluster's id, which a restore changes.

## Fix

Writers record their prefix in a setting of the bucket, which backups and exports keep. `init` copies the earlier prefixes into the marker, and sweeps cover those too.

One lasting prefix was rejected. A collector that started during an import into a new cluster would sweep the blobs whose records had yet to come. So only the operator's `init` adopts them.

## Cost

One of the bucket's 64 settings for each cluster that it has been in.

## Test

`ObjectStoreMishapsTest.aSweepTakesTheBlobsOfAnEarlierClusterOnceInitHasAdoptedThem`.
