# The example store took an empty mount point for its folder

- **Kind:** lost data
- **State:** narrowed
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

A later tester had the volume return while a blob was written on the mount point. The mark was then found, and the put confirmed. A writer now looks for its blob after the mark.

Keeping the cursor in the folder was rejected: it does nothing for writers, and programs name their own cursor file.

## Tests

`ObjectStoreMishapsTest`. `ObjectStoreExampleTest` now leaves the mark out when it compares the folder with the records.

## Cost

Two more looks at a file for each write. A collector on an empty, unmarked folder saves no cursor and abandons no upload until the next write.
The case waited for the cursor to move on the mount point, so it was rerun with a wait of fixed length there.

## What remains

A writer takes the mount point of a bucket with no objects for a new folder, and marks it. `ObjectStoreMishapsTest.notEvenWhileTheBucketIsEmpty` is expected to fail.
Before the first write nothing can tell the two apart. Later a lasting record could, but the bucket would then never be empty, and could not be deleted. That was not built.

A mount point on which 0.2.0 has already written blobs can pass for the folder too. The mark names no bucket, so another bucket's volume should pass as well; that was only read. So was this: a volume that returns between a delete and its look for the mark leaks that blob.
