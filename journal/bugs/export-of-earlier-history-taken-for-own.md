# `import` takes an export of an earlier history for the cluster's own

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of import and export
- **Cases:** import5/export-of-earlier-history-taken-for-own

## How it showed

After a second restore with the same `init` files, an export from before it was refused with "the key has been written since", though nobody had written the key.

## Cause

An export named its cluster and index, but not its history.

## Fix

The first line has `historyId`, from a cluster and from an archive, and `OwnExports` compares it. The format's version stays 1, since earlier releases ignore the field.

## Tests

`ImportOrderTest.anExportOfAnotherHistoryOfThisClusterIsSettledByItsTimes` and `anExportNamesItsHistory`. `ArchiveTest` compares an archive's export with the cluster's, byte for byte.

## Cost

None.

## What remains

An export of 0.2.0, or at format level 1, names no history. It counts as the cluster's own, which is the safe guess. The refusal says so, and the manual says how to mark it.
