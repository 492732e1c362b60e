# A rebuilt SQLite file changes a user's tables

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the repair of corrupt pages
- **Cases:** testing/cases/evidence/rebuilt-file-changes-a-users-tables

## How it showed

A bit flipped in `bucket_usage`, and the file was rebuilt with no copy kept. In the user's sound tables, row ids had changed, an `AUTOINCREMENT` counter had gone from 3 to 1, and a row that had been loaded past a `CHECK` was gone.
A generated column or an FTS5 table made every rebuild fail. No release has this bug.

Each rebuild that was killed, or met a full disk, could also leave a partial `FILE-corrupt-*` or its journal for good.

## Cause

Tables were copied by `INSERT OR IGNORE ... SELECT *`, and `sqlite_sequence` not at all. Creating a virtual table also creates its own tables, which then existed twice. The old pages were written under their final name.

## Fix

`FileDraft` names the row id and each stored column, ignores checks, and copies the counters. It declares a virtual table in the schema without running its module.
The old pages have a draft's name until they are whole, so the next rebuild deletes them.

## Tests

`CorruptFileTest.aUsersTableStaysAsItWas` and `whatAKilledRebuildLeftIsDeleted`.

## Cost

One rename.
