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

Those keys are read twice, and written one batch at a time. No position is saved while any is held, so an interrupted import repeats more. Each swap takes a round trip, and an import past its quota stops later.

## What remains

`--blobs-kept` still vouches for the rest: the two rows of a rename in separate commands, a new holder whose row is unsettled,
and a command that holds back more than 64 MiB, which it then writes early. `ImportModelTest.aRenameThatIsSplitBetweenCommandsFreesNoLiveBlob` is expected to fail. Three cures were weighed, and none was built:

- The second command could leave a row unsettled if the stream has freed its blob. The migration could then never store that live object.
- The leader could announce nothing for an import's writes. Every blob that an import really drops would then be reported never, and not once.
- The leader could hold those announcements until `migration finish`. That is the full cure. But parts are freed later, from a row that has no room for such a flag, and backups must carry what is held, so it needs a format level.
