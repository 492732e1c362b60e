# The example store took an empty mount point for its folder

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** clients12/collector-before-its-volume-leaks-blobs

## How it showed

A collector that started before the blobs' volume was mounted passed its cursor over 50 deletes, and never freed those blobs.
A writer there confirmed objects whose data the mount then hid.

## Cause

`Blobs` took any folder for the right one, and a missing file for a deleted one.

## Fix

The folder has a mark, `.object-store`. `Blobs` requires it after each sync, and after a delete that found nothing. `BlobFolder` sets it where it finds
one of the store's blobs, so the folders of 0.2.0 and those that are moved in need no step. A writer also sets it if the bucket has no object with a blob.
A collector never does that, since the blobs of an emptied bucket may all be left. It waits.

Independent model-run testing of that fix found three faults in it:

- Any file with the store's prefix was proof. A write that had just lost its volume left one on the mount point for a moment, and another thread marked it, in 9 of 16 rounds. Now such a file counts only if the bucket has no object with a blob.
- A bucket whose first 1,000 keys had no blob passed for empty. Such keys are now skipped, at the cost of listing them while the folder is unmarked.
- A collector ended if the folder was absent, which is how the advised layout looks without its volume. It now waits.

A later test had the volume return while a blob was written on the mount point. The mark was then found, and the put confirmed. A writer now looks for its blob after the mark.

Keeping the cursor in the folder was rejected: it does nothing for writers, and programs name their own cursor file.

## Tests

`ObjectStoreMishapsTest`. `ObjectStoreExampleTest` now leaves the mark out when it compares the folder with the records.

## Cost

Two more looks at a file for each write. A collector on an empty, unmarked folder saves no cursor and abandons no upload until the next write.
The case waited for the cursor to move on the mount point, so it was rerun with a wait of fixed length there.

## The second fix

A writer still took the mount point of a bucket with no objects for a new folder, and marked it. Nothing on the disk can tell the two apart, so
the store no longer guesses: only `ObjectStore.init` marks a folder that holds no object's blob. A lasting record in the bucket was rejected, since
the bucket could then never be deleted, and it does not help before the first write. The weak proof, any file with the store's prefix, is gone too:
a write that loses its volume leaves such a file on the mount point.

The mark now names the bucket and the cluster. A collector that was given another bucket's folder, and had no cursor, would have swept away every blob in it.

`notEvenWhileTheBucketIsEmpty` now passes, with `norBeforeTheFirstWrite` and `anotherBucketsFolderIsNeitherWrittenNorSwept`.

## The third fix

`init` marked a mount point if it was called there. It now refuses a folder that holds none of the objects' blobs. A mount point on which 0.2.0 had written one live blob passed for the folder.
An unmarked folder must now hold all of the first 1,000 blobs. The empty marks of 0.3.0 no longer endanger another bucket's blobs, since a sweep takes only its own prefixes. `ObjectStoreMishapsTest` has all three.

## The fourth fix

Where a bucket had no blob outside the mount point, nothing told that from a store's real folder, so `init` believed its caller. The caller now names the expected mount point, and `BlobFolder` makes a new store only if a volume is mounted there and holds the folder.
A store on the root file system names `/`. Recognizing an unmarked folder by its blobs is gone, with its tests. `ObjectStoreMishapsTest.aNewStoreIsMadeOnlyOnTheVolumeThatItsCallerNames` has the case.

## What remains

A volume that goes and returns between the two looks for the marker around a delete leaks that blob until a sweep; that was only read.
