# An SQLite file that was moved while writes failed was made anew

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of Ledgerview and bills
- **Cases:** ledger/moved-sqlite-file-is-made-anew

## How it showed

A database was moved off a full disk. The mirror made a new one at the old path and said `following`, and the closed periods were left behind.

## Cause

The file's identity was kept in the connection, which is dropped at each failure. A mirror that starts on a full disk never gets a connection at all.

## Fix

`WriterConnection` compares the file with that of the connection that failed before it opens another, and the mirror exits.
That first fix missed the mirror that never connected, so it also remembers whether it has ever seen the file.

## Tests

`SqliteFileTest.aFileThatIsMovedWhileWritesFailIsNotMadeAgain` and `aFileThatIsMovedBeforeItCouldBeOpenedIsNotMadeAgain`.

## Cost

None.
