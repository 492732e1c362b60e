# `import` frees the blob of a renamed object

- **Kind:** lost data
- **State:** fixed
- **Found by:** a model-run review of shared blobs, and then shown by independent model-run testing
- **Cases:** leads/import-frees-the-blob-of-a-renamed-object

## How it showed

A file had the marker and the new row of a rename. Its import, with `--blobs-kept`, announced the blob as free, and then stored a record of it.

## Cause

Keys were written in their own order, in parallel batches. So a blob's old holder could go before its new one came.

## Fix

`HeldBack` keeps every write that would drop a counted blob until the others are made. It then orders them so that a blob's taker comes no later than its giver. Keys that swap blobs share a batch, whose counts change at once.

Writing puts before markers was rejected, because it misses a rename onto a key whose object was itself renamed. A state in which the leader frees nothing needs a new kind of row, and a format level.

## Tests

`ImportModelTest.aLiveMigrationEndsRightAndUndoesNoClientsWrite` checks that no record names a freed blob, after random renames of plain and multipart objects.

## Cost

Those keys are read twice, and written one batch at a time. No position is saved while any is held, so an interrupted import repeats more.

## What remains

`--blobs-kept` still vouches for the rest: the two rows of a rename in separate commands, a new holder whose row is unsettled, a swap between buckets or in a batch that has to be split,
and a command that holds back more than 64 MiB, which it then writes early.
