# Undoing a mass delete has to guess which deletes were moves

- **Kind:** lost data
- **State:** open
- **Found by:** [a model-labelled review](../review-of-the-release-candidate.md#three-late-fixes), on a real cluster

## How it shows

Both cases need a bucket that is not marked as sharing blobs, and a program that puts one location under two keys.

- **A moved key comes back.** The program puts the location under a new key, and then deletes the old key. `export --deleted` includes the old key, so after the import two records name one blob, and deleting either can free it. A batch that changes the size or etag has the same effect.
- **A deleted key is left out.** One credential deletes a key, and separately puts the same location, size and etag under another. If the two writes share a log entry, they look like a batch that moves it.

A program that follows the manual can get there. The rules for locations cover only buckets with `countBlobs`, and nothing forbids or refuses such a put.
A collector that frees the blob of every delete in the change stream would already lose the data at the move. One that frees blobs at the program's own request works until the undo.

## Cause

The log has no mark for a move other than a rename, and the archive does not show where a batch ends within an entry.

## A possible fix

The export could sort deleted and live records by location, and report each location that would have two records. That takes a second external sort of the bucket, which was too large a change for the release day.

## Tests

`ObjectModelCopiesTest.aKeyThatTwoWritesMovedIsNotExportedAsDeleted` is expected to fail. The second case has no test, because its changes equal those of a real move.
