# A put could name a blob that was already free

- **Kind:** lost data
- **State:** narrowed
- **Found by:** model-run testing of copies

## How it showed

A program copied an object by a stat and a put, in a race with a delete. In 109 of 148 such copies the put succeeded after the blob was freed, so the new record had no data.

## Cause

A blob's count is deleted with its last holder, so the leader took a freed location for a new one.

## Fix

With each announcement the leader logs a `RecentFact`, and `SplitMoves` refuses a put that would give that location a first holder again.
The row lies among the remembered answers. So only voters store it, it outlasts elections, and it expires after 15 to 30 minutes, on nodes of 0.4.0 too.

Keeping a count of zero for ever would close the bug, but every replica and backup would grow with each blob ever deleted. A set in the leader's memory would be lost at an election, when puts are delayed most.

Parts, and puts that had an import's form, passed at first, since an import must be able to bring freed blobs back. A request now says in `write_source` whether it is an import's, and all others are checked.

## Cost

A put or part with a counted location reads two more rows, in the round that reads its count. Each freed blob logs a row of 26 bytes. Neither was measured.

The import of 0.4.0 sends a row without a time as an ordinary put. If that names a freed location, the import reports its whole batch as bad and exits with 2, even with `--blobs-kept --overwrite --revive`. The new import stores it.

## What remains

- A put after the row has expired is accepted. Locations are opaque, so telling every freed one from every new one takes space for each blob ever freed. A filter of fixed size would in the end refuse all new locations.
- `import --blobs-kept` must be able to bring freed blobs back, and the import of 0.4.0 does not tell the leader so. So a put from a client or through a node of 0.4.0 passes if it has both its own time and `ifAbsent` or `ifVersion`.
- Two blobs with one location are one blob to the leader. That delays a free, and loses nothing.

## Tests

`SplitMovesTest`, whose `aFreedLocationIsRefusedForEver` is expected to fail. `onlyAnImportMayNameAFreedLocationWhateverFormItsWriteHas` and `partsThatRaceWithDeletesNeverHaveABlobFreedTwice` cover the other forms.

An independent model-run review found `UndoHistory` as strict as before. It draws the same random numbers, and a blob whose put is now refused reaches the same key as a part.
Since that review, the part is sent as an import's.
