# `import` frees the blob of a renamed object

- **Kind:** lost data
- **State:** narrowed
- **Found by:** a model-run review of shared blobs, and then shown by independent model-run testing
- **Cases:** leads/import-frees-the-blob-of-a-renamed-object, testing/cases/import/swap-between-buckets-frees-a-live-blob, testing/cases/import/changes-that-fit-the-quota-are-refused, testing/cases/import/held-back-row-loses-to-an-older-marker

## How it showed

A file had the marker and the new row of a rename. Its import, with `--blobs-kept`, announced the blob as free, and then stored a record of it.

## Cause

Keys were written in their own order, in parallel batches. So a blob's old holder could go before its new one came.

## Fix

`HeldBack` keeps every write that would drop a counted blob until the others are made. It then orders them so that a blob's taker comes no later than its giver. Keys that swap blobs get a batch of their own, which may span buckets and is never split. If it cannot be written, they are unsettled.

Holding back caused two bugs. All puts came before all deletes, so a full quota refused them. Now a refused batch is held back too, behind the deletes that make room.
And a held key that another import's older marker removed was taken for a client's delete. It is now settled against that marker.

Writing puts before markers was rejected, because it misses a rename onto a key whose object was itself renamed. A state in which the leader frees nothing needs a new kind of row, and a format level.

## Tests

`ImportModelTest.aLiveMigrationEndsRightAndUndoesNoClientsWrite` checks that no record names a freed blob, after random renames of plain and multipart objects.
`changesFreeNoLiveBlobAndNeedNoMoreRoomThanTheirResult` adds swaps, two buckets and an exact quota. `ImportRaceTest.aRowThatWasHeldBackBeatsAnOlderMarker` has the second import.

## Cost

Those keys are read twice, and written one batch at a time. Each swap takes a round trip, and an import past its quota stops later.

## A rename that is split between commands

Ordering one command's writes cannot help there, nor where the new holder's row is unsettled. Three cures were weighed:

| Cure | Verdict |
|---|---|
| The second command leaves the row unsettled | The migration could never store that live object |
| The leader announces nothing for an import's writes | Every blob that an import really drops would leak |
| **The leader holds the announcements until `migration finish`** | Built |

We had thought that the third needs a format level. It does not, since [tenants' blobs](../tenants-locations.md) already wait in parts of no object, which backups carry.
`DeferredFrees` does the same for a blob that an import drops, or that anybody drops during a migration. Its removal starts at part 0, which flags it, and the bucket's mark gets another value.
`migration finish` puts the mark back, and the removals then run. A blob that has gained a record meanwhile only loses one from its count.

Waiting only while the bucket is in a migration was passed over. A restore ends a migration, and a new bucket is imported without one.

`DeferredFreesTest` and `ImportModelTest.changesSplitBetweenCommandsFreeExactlyTheDroppedBlobs` check that nothing is announced before the finish, and exactly the dropped blobs after it.
The two older models demanded some frees without a finish. They now finish first, and make the same assertion.

It costs space: nothing is freed during a migration, and each waiting blob takes three rows, which count towards the weight of its batch. A write that drops a blob reads two more rows, in the round that reads its count.
Independent model-run testing measured two effects, on a busy machine. After the finish, 20,000 waiting blobs were announced at about 400 a second.
A batch of 1,000 deletes, each with the longest key, location, metadata and attributes, is too heavy during a migration, though 0.4.0 takes it.

## What remained in 0.5.0

`--blobs-kept` still vouches for these:

- A leader of 0.4.0 announces waiting blobs at once. `OldReleaseBugsTest.anOldLeaderFreesNoBlobDuringAMigration` was expected to fail.
- A client's write is not deferred outside a migration, so an overwrite can free a blob that a later row names. `DeferredFreesTest.aClientsOverwriteOutsideAMigrationFreesNoBlobThatARowNames` was expected to fail.
  The leader cannot know that such a row will come, which is what `migration begin` tells it.
- An import of the cluster's own export finishes the migration that it began, which releases that bucket's blobs.

Independent model-run testing of the fix found these costs:

- After a restore, or a killed import that is not run again, waiting blobs need `migration finish`. `migration status` does not show those of a restore.
  `MigrationTest.aRestoredClusterShowsThatBlobsWaitForAFinish` and `StoppedImportTest.blobsAreFreedAfterAnImportWasCutOffForGood` were expected to fail.
- During a migration, a batch of 1,000 deletes of the largest records is refused. 0.4.0 accepts it. `WriteWeightTest.soAreTheyDuringAMigration` was expected to fail.
- Waiting blobs were released at about 400 a second, on a busy machine.

It did not try whether a finish under a leader of 0.4.0 strands the blobs that still wait.

## The fix in 0.6.0

Counted blobs are imported [only within a migration](../import-admission.md), so a client's overwrite is deferred too (`CopyInterfacesTest`). The import no longer orders its own writes, or finishes any migration, and `migration status` shows waiting blobs (`MigrationTest`).

## What remains

No blob is lost. During a migration, a batch of 1,000 deletes of the largest records is refused, and `WriteWeightTest.soAreTheyDuringAMigration` is expected to fail.
