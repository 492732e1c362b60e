# The cut-over took an inventory with a hole for the whole bucket

Fixed in 0.7.0. Found by independent model-run testing of the operator's tools.

**How it showed.** `inventory.py` failed in the last pass, and left whole lines. The pasted commands went on, and the cut-over called the bucket ready with 20 of its 220 objects.

**Cause.** It compared the records only with the inventory. It asked the old store for a listing only when the inventory was empty.

**Fix.** The invariant: a bucket is ready only if its records equal the old store's own whole listing, in keys, etags and sizes. `OldListing` checks that once nothing else stands in the way.

| Option | Result |
|---|---|
| Require the inventory's last line | Covers one script. A prefix filter, or a file left off the command line, still passes. |
| List after the inventory's last key | Misses a hole anywhere else. |
| Walk the listing beside the records | Our first plan. SeaweedFS lists folder by folder, so it needs a sort of the listing. |
| **Look up each listed key, and count** | Needs no order and no memory. Chosen. |

**Cost.** One request to the old store for 1,000 keys, and two to the cluster. The cut-over already sent two for each key.

**Test.** `MigrationPageTest.soIsAnyBucketOnlyIfItsInventoryEqualsTheOldStoresWholeListing`.
