# `import` runs out of heap, and exits as if a key were missing

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of import and export
- **Cases:** import5/import-runs-out-of-heap

## How it showed

40,000 valid rows with 250 short metadata entries each exhausted the import's 1 GiB. The exit code was 3, which means "no such key or bucket".

## Cause

Chunks, and the groups that wait to be sorted, were bounded by the size of their rows as text or bytes. A decoded entry takes many times that. `-XX:+ExitOnOutOfMemoryError` always exits with 3.

## Fix

`SortedInput` and `RowGroups` count what the entries take once decoded. Every command but a node now kills itself on an exhausted heap, so a shell sees 137, which claims nothing, and the JVM's message goes to standard error.
Catching the error would leave other threads running in an unknown state, and `-XX:+CrashOnOutOfMemoryError` writes a report into the current folder.

## Tests

`CommandHeapTest`.

## Cost

The limit on one key's rows is reached sooner if they have metadata: at about 15,000 rows of 26 entries. Such a key is reported as unsettled.
