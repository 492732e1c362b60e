# A disk error while a folder is listed ends the node

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** a model-run reading of the core
- **Cases:** none

## How it showed

Only in the code. A node that meets a disk error while it opens its folder should try again. This one would have ended its process.

## Cause

`Files.list` reports an error that comes after the folder was opened as an `UncheckedIOException`. `Node.live`, like other callers of `Disk.list`, catches only `IOException`.

## Fix

`Disk.list` throws the cause.

## Tests

`DiskTest.anErrorWhileAFolderIsReadIsAnIoException`.

## Cost

None.
