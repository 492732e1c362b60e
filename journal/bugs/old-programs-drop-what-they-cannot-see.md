# Programs of 0.3.0 drop what they cannot see

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of upgrades and bills
- **Cases:** upgrade/old-export-drops-attributes-silently, upgrade/old-import-drops-parts-of-a-new-export, upgrade/old-programs-write-back-erases-attributes, leads/bucket-made-again-lets-an-old-sweep-free-copies, ledger/old-mirror-skips-parts-and-bills-stay-wrong, ledger/old-mirror-leaves-exact-bill-without-owners

## How it showed

- The old `export` left out attributes, and the old `import` left out parts too. Both exited with 0.
- A JSON program that put back every field that it knew erased the attributes. [A move in two calls](batch-moves-lose-parts.md#what-remains) is not recognised either.
- The old collector deleted a live copy's blob after its bucket was made again.
- A mirror that was upgraded late billed 1 GB-month of 1,001, or 84% of a bucket's usage to no owner, and called both exact.

## Cause

New data is hidden from old programs, and the guards were added call by call.

- `OtherRowScans.refusalOf` does not look at records' new fields, and `ChangeFilter.allows` hides uploads' rows. Exports and archives with level 3 content still have version 1.
- A put treats absent attributes as empty, and `DeleteBucketOp` deletes the mark of shared blobs.
- `Bill.readByOwner` takes a period with no owners' rows for an unowned one.

## Rejected

Keeping the attributes at such a put would keep an ACL that the caller meant to remove. Refusing stats without `objectModel` would break sound readers of 0.4.0.
