# Another user's look at a stopped SQLite database locks the mirror out

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of Ledgerview's checkpoints
- **Cases:** reading-a-stopped-database-locks-the-mirror-out

## How it showed

A member of the file's group ran `status` while the mirror was stopped. The mirror then only logged SQLITE_READONLY. It is new in 0.3.0.

## Cause

A read-only reader leaves a `-wal` and a `-shm` of its own user, in a folder without setgid.

## Fix

None has been tried. Have a reader that found no log remove an empty one, or at least name the files and their owner.

## Tests

None yet. The cases are in `testing/cases/found`.
