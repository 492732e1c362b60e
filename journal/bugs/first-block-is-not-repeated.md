# An archiver did not repeat a first block that a copy already had

- **Kind:** lost data
- **State:** fixed
- **Found by:** a new test of power cuts, written for a model-written reading of 0.4.0

## How it showed

An incremental copy of an archive failed `--verify` after the archiver had crashed while it began a file.

## Cause

The suspected cause was a power cut between the file's rename and the folder's sync. A copy can see the name that the cut then takes.

The test still failed once that was fixed, because the repeat itself did not work. `BlockWriter` read the block twice from a stream that cannot go back.
With one block in the file, it took the file for damaged and wrote another. With more, it took the following bytes for the block's own.
The test of kills had missed it, since the model gave the next run the same page.

## Fix

The block is read once. It is durable as `next.changes` before it is renamed, and a start renames a whole one again.

## Tests

`ArchiveCopyTest.soIsOneThatSawAnyStepJustBeforeAPowerCut` and `anArchiverGoesOnWithACopyWhoseLastFileIsNewerThanItsManifest`. It was not run on real processes.

## Cost

One more sync of a folder for each new file.
