# Undoing a mass delete forgets buckets' properties, later deletes and other holders

- **Kind:** lost data
- **State:** narrowed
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

## Fix

The undo had been patched case by case, and each patch bred a bug. `Undo` now has one rule: nothing passes between two lives of a bucket, or two holders of a blob, unless a count or the operator covers it.

- **Lives.** `BucketLives` follows the name from each creation to its removal. The export describes the life that the deletes were from, and a removal is such a delete. It refuses deletes from lives with different properties, and a bucket that was removed outside the window.
- **Holders.** See [the moved keys](undone-delete-guesses-moves.md#the-last-holder).
- **Deletes of absent keys.** The leader logs the delete of a row that never exists, whose name holds the key. That changes no store, and a node of 0.4.0 applies it like any delete. The stream shows it as `absent_deletes`. The import leaves such a key unsettled, and the export leaves it out unless that delete is itself being undone.

## Options that were rejected

| For deletes of absent keys | Why not |
|---|---|
| Require a migration from before the export, or else `--writers-stopped` | Every undo by the manual of 0.4.0 would be refused, and the flag is a promise that a serving cluster cannot keep |
| Let a later tombstone win | It covers only migrating buckets, and nothing relates a tombstone's version to an export's index |
| Keep a tombstone for every such delete | Engines delete absent folder markers all the time, so the store would grow without bound |
| A new section in the log entry, or a new field in the request | Release 0.4.0 refuses both |

## Tests

`UndoModelTest` undoes 40 seeded histories of puts, uploads, copies, renames, moves, deletes and removals on a real cluster. Each key must end right, or unchanged and reported. Properties must return to their own bucket only, and no record may name a freed blob.
`DeleteTrackingTest.theLogShowsDeletesOfAbsentKeysToThoseWhoMaySeeTheBucket` and two tests in `ReplayTest` cover the stream, the gap and the earlier removal.

Two tests in `ObjectModelCopiesTest` had set-ups that are now rightly refused. One undid two lives with different owners, and now checks that refusal first. The other used one location in counted and uncounted buckets. Their assertions are unchanged.

## Cost

A delete of an absent key adds its key to the log, and a blind delete to each store. The export reads the changes once more, and the base's other rows several times more. Neither was measured.

## What remains

A leader of 0.4.0 logs no delete of an absent key, so that part holds only once the voters are upgraded. For listeners, see [the later fix](undo-beside-an-old-node-revives-keys.md).

No test shows this yet.
