# `import` left the upload of a very large row behind

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of [the fix for such rows](import-refuses-the-largest-multipart-objects.md), before its release

## How it showed

Both cases imported one object of 10,000 parts with locations of 1 KiB into a bucket with `countBlobs`.

- A leader of 0.4.0 refused the row. All its blobs were announced as free, about a third of them after the import had exited. `--blobs-kept` tells a collector to heed those, so a later import would have stored an object without data.
- An import was killed after 300 parts, and run again. In a bucket whose quota just held the object, it exited with 4. With a larger quota it exited with 0, and the bucket counted 103,000 bytes for an object of 100,000.

## Cause

Such a row goes through an upload. A refusal aborted it, and the leader frees an aborted upload's parts in the background. A second run knew nothing of the first one's upload.

## Fix

- The upload's content type holds a hash of the row's parts. `SteppedPut` goes on with an open upload that has this mark, also when the whole put was refused for the quota.
- Before an abort, it replaces each part with an empty one. Those writes report the blobs, so none is reported after the import.
- An upload that has gone counts as a race, since two imports of one row now share it.
- A later import that leaves the row out ends its upload too. That frees blobs, so without `--blobs-kept` it only names the upload.

## Rejected

Leaving a refused upload open frees nothing, but bills for it until somebody notices.

## Cost

A refused row takes a second write for each part.

## What remained in 0.5.0

The upload of a killed import stays open until its file is imported again. `upload list` shows it. If no part has any bytes, their blobs are still reported after an abort.

`LargePutTest.norDoesOneWhosePartsHaveNoBytes` was expected to fail.

## Tests

`LargePutTest`.

## The fix in 0.6.0

A part that an import replaces is never announced, so ending its upload frees nothing. `migration finish` ends every such upload, and an empty object with too many parts for one write is a bad row. `LargePutTest` has each case.
