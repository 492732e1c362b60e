# `import` takes an object's time for the order of writes

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of imports and migrations
- **Cases:** transfer/inventory-without-etags-frees-live-blobs, transfer/inventory-undoes-a-later-change-of-class, transfer/object-renamed-away-and-back-is-deleted, transfer/overwrite-drops-a-renamed-object, transfer/old-tombstones-empty-a-new-migration, transfer/later-inventory-cannot-undelete-an-object, transfer/milliseconds-beat-the-later-inventorys-class, transfer/replaced-object-keeps-the-deleted-objects-parts, transfer/removed-metadata-stays-and-compares-as-the-same, transfer/headers-cannot-be-added-as-the-guide-says, leads/import-undoes-a-backdated-put, leads/later-export-loses-to-an-earlier-one, leads/import-keeps-the-old-parts-of-a-new-upload, leads/two-exports-in-one-import-revive-a-deleted-key, leads/recursive-rm-in-a-migration-is-undone-by-the-import

## How it showed

With exit code 0, an inventory without etags freed the blobs of 6 to 8 of 300 live objects. Other imports deleted a renamed object, undid a backdated put, left out an undeleted object, or stored none of a second migration's rows.
Records kept freed parts, and headers that had been removed.

## Cause

The later of two objects' times was taken for the later write, whichever clocks gave them and whatever had kept them. Some rules went by `placedMs` and others did not.
Tombstones counted beyond their migration. An export's row was merged like an inventory's, and parts were compared by their count.

## Fix

[One mechanism](../import-order.md) replaces the rules, and that entry has the rejected options.

- No row changes what a client has written during a migration. Tombstones from before the migration do not count.
- An older row is unsettled if its file may be later. A missing etag never proves another object.
- An export's row is a whole record, for `compare` too, and a whole export supersedes an earlier one. Both commands read the stored parts.
- An object that must not inherit parts is stored by a delete and a put.
- Taking a counted blob from a record needs `--blobs-kept`.
- Recursive `rm`, `mv` and `cp` are refused in a migration. Emptying the whole bucket ends it.

## Tests

`ImportModelTest` imports 40 seeded histories of a store with a skewed clock, cut into files at random, beside clients' writes. `MigrationTest`, `ImportOrderTest` and `VerdictTest` have the single cases.

## Cost

More rows are unsettled, and a key with two rows that tie gets neither. A migration keeps one more row for each imported batch.
A batch that meets stored keys makes up to two more reads, and one for each multipart object whose rows name blobs. `--overwrite` now reads stored keys before it writes. None of this was timed.
A multipart object is briefly absent while a row of the same bytes with no location replaces it.

## What remains

Outside a migration, [times are still believed](../import-order.md#what-is-still-believed).
