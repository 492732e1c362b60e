# Some valid work is refused

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the commands, imports and upgrades
- **Cases:** client/filtered-watch-cannot-resume-from-its-cursor, client/copy-if-absent-cannot-be-run-again, client/folder-with-marker-cannot-go-to-bucket-root, testing/cases/import/changes-that-fit-the-quota-are-refused, history/short-disk-refuses-rename-over-multipart-object, upgrade/read-only-role-cannot-bill-after-upgrade

## How it showed

- A filtered `watch --after` failed with `NeedsObjectModel` for another bucket.
- An interrupted `cp -r --if-absent` failed on its own copies when it was run again.
- `cp -r` and `mv -r` could not take a folder with a marker to a bucket's root.
- With `countBlobs`, an import of 8 deletes and 8 puts was refused for a quota that its result fits. Release 0.4.0 took it. That is [fixed](import-frees-a-renamed-objects-blob.md).
- On a short disk, a rename over a multipart object was refused as a new key.
- A read-only PostgreSQL role could not `bill` after the mirror's upgrade from 0.3.0.

## Cause

- `WatchCommand.run` finishes the cursor's entry from an unfiltered stream.
- `FolderBatches` starts again at the folder's first key.
- The marker is mapped to an empty key.
- `Plan.settleStored` holds back every write that drops a blob, so all puts come first.
- `Footprint.add` counts a `PART_REMOVAL` row as growth.
- `Schema.addDoubts` creates tables without the old ones' grants.

## Fixes to the commands and to a short disk

- If the unfiltered read needs the object model, a filtered `watch` finishes the entry from its own stream. Only a filtered watch can have printed such a cursor, and its index is then just before the entry.
- `cp -r --if-absent` passes over a target with its source's size and etag. Passing over every target would have turned a conflict into a silent success.
- The folder's marker is left out, and the command says so.
- A removal's row counts as no growth.

`CopyInterfacesTest` and `UploadsTest.aShortDiskLetsARenameReplaceAMultipartObject` test them.
