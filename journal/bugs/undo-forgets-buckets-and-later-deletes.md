# Undoing a mass delete forgets buckets' properties, later deletes and other holders

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of the archive
- **Cases:** archive/undo-drops-owner-and-quota-of-an-empty-bucket, leads/undo-makes-a-bucket-without-its-properties, archive/undo-revives-a-key-deleted-after-the-export, archive/undo-puts-a-counted-blob-into-an-uncounted-bucket, leads/undo-restores-a-moved-key, leads/undo-across-a-gap-restores-a-moved-key

## How it showed

- A bucket that was empty, or was removed twice, came back with no owner, quotas or settings.
- A key that a client deleted between the export and the import came back.
- [A moved key came back](undone-delete-guesses-moves.md), so two records named one blob. No step was refused.

## Cause

- `DeletedObjectRows.follow` keeps a removed bucket's rows only if an object's delete was chosen, and lets a later bucket's empty configuration win.
- A delete of a key with no record makes no change in the stream, and `DeleteWatch.note` accepts any tombstone that a key already has.
- `LocationClashes` sees only live objects and one bucket's deleted ones, and no parts. `Archive.deletedBetween` does not compare two buckets' `countBlobs`, and takes the live objects from before an unfinished gap.
