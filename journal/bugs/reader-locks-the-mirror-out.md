# Another user's look at a stopped SQLite database locks the mirror out

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of Ledgerview's checkpoints
- **Cases:** reading-a-stopped-database-locks-the-mirror-out

## How it showed

A member of the file's group ran `status` while the mirror was stopped. The mirror then only logged SQLITE_READONLY. It is new in 0.3.0.

## Cause

A read-only reader leaves a `-wal` and a `-shm` of its own user, in a folder without setgid.

## Fix

A mirror that may not write one of the two files deletes both before it connects (`ForeignLog`). It does so only if the log is empty, and under SQLite's exclusive lock, which shows
that no program has the database open. Otherwise it names the file and its owner, and tries again. Having Ledgerview's readers clean up was rejected: `sqlite3 -readonly` leaves the same files.

## Tests

`ForeignLogTest`. It pretends the rights, since root may write any file. Only the case has two real users.

## Cost

The mirror waits until such a reader has closed, as in 0.2.0. In a folder with the sticky bit it cannot delete another user's files, and says which they are.
