# The import of 0.5.0 was still served at format level 4

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of writes
- **Cases:** writes/old-import-undoes-a-delete-when-resumed, writes/old-import-names-a-freed-blob, writes/old-import-stores-a-line-of-totals

## How it showed

When it was run again, the old command brought back a key that a client had deleted. It also stored a record whose blob had been freed, and a spreadsheet's line of totals.

## Cause

Those bugs were fixed in the command, and nodes took an import's writes from any supported release.

## Fix

From level 4, `OldPrograms` refuses an import's write on a connection whose Hello predates that level. The import of 0.6.0 names level 4, and is served.
At level 3 the node only notes the caller, so that `upgrade` names it. The cluster can then still go back to 0.5.0, whose command this is.

## Tests

`VersionInterfacesTest.theImportOfReleaseFiveIsRefusedButNotItsOtherWrites`.

## Cost

After an old import on a node of this release, `upgrade` needs `--refuse-old-callers`. A leader that still runs 0.6.0 serves the old import.
