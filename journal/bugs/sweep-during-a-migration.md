# A sweep deleted the blobs that a migration kept

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the example store and versions, as a lead

## How it showed

An object was deleted during a migration, the store swept, and an import then gave a row the same location. The record named a deleted file.

## Cause

The leader keeps such blobs in parts of no object, which no listing of a snapshot shows.

## Fix

A sweep deletes a blob only on the leader's word. It offers each location that its snapshot lacks as a part of a hidden upload, with no birth token. The leader refuses that only if nothing holds the location, seen or unseen, and then no later put can name it. If it is taken, the stream tells when the blob is free.

The first fix asked every bucket whether dropped blobs wait, before the snapshot and after it, and put the sweep off if any did. That read cannot be pinned. So a blob was still lost if a drop, the snapshot, an import that names it and `migration finish` all fell between the two questions. A second snapshot would only have needed a second migration.

The second fix skipped the offers when no bucket counted blobs. Independent model-run testing emptied the only bucket during its migration and turned its counts off, and the sweep deleted both of the blobs that it kept. Now such a sweep waits for a bucket that counts, unless its snapshot shows that no bucket has used the object model.

## Test

`ObjectStoreMishapsTest.aSweepSparesABlobWhoseOnlyHolderNoSnapshotShows`. It sweeps while the blob is hidden, which is the state that the race gave the snapshot. No test has the race's own timing.
`aSweepWaitsWhileNoBucketCanTellItOfSuchAHolder` has no bucket that counts.

## Cost

A round trip to the leader for each dead blob that a sweep finds, one at a time. It was not timed. A sweep no longer waits for a migration.
Below format level 4 the leader takes some dead locations and announces them again, and `upgrade` then names the store as a caller without birth tokens.
