# A disk error while a folder is listed ends the node

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** a model-run reading of the core, and then independent model-run testing of that fix
- **Cases:** none

## How it showed

A node that meets a disk error while it opens its folder should try again. This one ended its process.
The first fix covered only `Disk.list`, and `EIO` in the listing of a listener's store still ended a starting node.

## Cause

`Files.list` reports an error that comes after the folder was opened as an `UncheckedIOException`. `Node.live`, like other callers, catches only `IOException`.

## Fix

`DurableFiles.list` throws the cause, and the product lists folders through it: the store, the archive, backups, the authority, and Ledgerview's exports and checks.
Three estimates of size use `java.io.File`, which throws nothing.

## Tests

`DiskTest.anErrorWhileAFolderIsReadIsAnIoException` and `ArchitectureTest.everyFolderIsListedThroughDurableFiles`.
On real processes, a listener whose store's folder gave `EIO` exited. It now tries again, and serves once the error has gone.

## Cost

None.
