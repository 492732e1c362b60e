# `import` runs out of heap over records with much metadata

- **Kind:** crash
- **State:** fixed
- **Found by:** independent model-run testing of imports and migrations
- **Cases:** transfer/small-inventory-over-rich-records-exhausts-the-heap

## How it showed

An inventory changed the class of 40,000 records that had 250 metadata entries each. The import ran out of its 1 GiB.

## Cause

[The earlier fix](import-runs-out-of-heap.md) bounded the file's rows. But 32 batches could each hold 1,000 stored records, decoded.

## Fix

Only six batches at a time may hold stored records. A batch keeps its turn through its retries, since one that asked for a second could wait for ever.
Charging for the bytes that a read returns was rejected, because they are in memory by then.

## Tests

`CommandHeapTest.shortRowsOverRecordsWithManyMetadataEntriesFitTheHeap`.

## Cost

An import over stored keys has 6 batches under way in place of 32. This was not timed. An import of new keys is as it was.
