# A mirror never opened an SQLite file through a symbolic link

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the fix for failed syncs
- **Cases:** none

## How it showed

The mirror ran and never committed: "cannot sync views.db-wal". No release had the bug.

## Cause

SQLite keeps `-wal` and `-shm` beside the link's target. The repair of the log, and the watch for deleted files, looked beside the link.

## Fix

`SqliteFile` resolves the path once the file is open. The inventory's file is still named after the link.

## Tests

`SqliteFileTest.aMirrorWritesThroughALinkAndWatchesTheLogBesideItsTarget`.

## Cost

None.
