# Programs of 0.3.0 dropped what they could not see

- **Kind:** lost data
- **State:** narrowed
- **Found by:** independent model-run testing of upgrades and bills
- **Cases:** upgrade/old-export-drops-attributes-silently, upgrade/old-import-drops-parts-of-a-new-export, upgrade/old-programs-write-back-erases-attributes, ledger/old-mirror-skips-parts-and-bills-stay-wrong, ledger/old-mirror-leaves-exact-bill-without-owners

## How it showed

- The old `export` left out attributes, and the old `import` left out parts too. Both exited with 0. The old `import` also brought back deleted keys.
- A JSON program that put back every field that it knew erased the attributes.
- The old collector deleted a live copy's blob after its bucket was made again.
- A mirror that was upgraded late billed 1 GB-month of 1,001, or 84% of a bucket's usage to no owner, and called both exact.

## Cause

New data was hidden from old programs, and the guards were added call by call. None looked at a record's new fields. Exports and archives kept version 1, and a put took absent attributes for empty.

## Fix

An old program gets all of a record, entry or file, or is refused. `NewData` says what it would miss.

- `NativePort` marks the writes, scans and reads of changes of a caller whose `Hello` names a level below 3. The JSON port marks a put that names neither `attributes` nor `objectModel`. The mark is in the request and not in the write, so the hash of an `Idempotency-Key` stays the same across releases.
- A marked scan is refused at the first page with new data, and a reader of full entries at the first such entry. Any other marked reader stops at a bucket's first upload, before it can miss any bytes. The old `backup` and `export` now print that refusal, where they used to call the store damaged.
- `OldWriter` refuses a marked put that repeats an object without its attributes, also within a batch that moves it. It carries the time of placing over.
- A native caller's marked put with `ifAbsent` and its own time, which is what the old `import` sends, is refused once the bucket may have had deletes.
- `ArchivedOwners` refuses to bill from entries whose uploads an old archiver has already missed.
- An export with new data has version 2, and an archive in a folder version 3. The export's first line is written last, into room that was left for it.

## Rejected

- Keeping the attributes at such a put would keep an ACL that the caller meant to remove.
- Refusing every put with the old size and etag would refuse a plain second upload of the same bytes. So a put with another location, no condition and no kept time passes.
- Refusing stats, or ending an old reader's stream at a change of owner, would break reads that the manual allows. A node cannot tell the old mirror from such a reader, so the new mirror has to notice missing owners.
- Raising the versions for every cluster at level 3 is simpler, but 0.4.0 would then refuse files that hold nothing new.
- Archives in buckets keep version 2, since 0.3.0 cannot read a bucket.

## Cost

Release 0.4.0 refuses the new versions too, so importers and the readers of an archive must be upgraded before its writers. A JSON program that removes attributes by leaving them out of a put must now give `""`. A marked put that replaces a record of the same size decodes it once more.

## What remains

From 0.6.0, [nodes refuse every write, scan and change of such a program](../only-the-previous-release.md), which `OldClientsTest` shows.
No node sees an offline command, so one of 0.3.0 still drops attributes from an archive or export that 0.4.0 wrote under version 1.

## Tests

`OldProgramsTest` and `ExportFileTest` take the fields of level 3 from the schema, and fail at one that they do not know. `ArchiveVersionTest` and `OldCallersTest` cover the archive and the two ports.
