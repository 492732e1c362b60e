# A mirror wrote into a PostgreSQL database that was still being restored

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of Ledgerview and bills
- **Cases:** ledger/mirror-writes-into-half-restored-postgres

## How it showed

After `pg_restore` under a waiting mirror, `objects` kept deleted objects and said `following`. In other runs a day's rows were added to another day's, or filed as a repeat.

## Cause

The mirror took the database for whole once `ledgerview_meta` had its row, and took a table that was still empty for one with no rows.

## Fix

It waits while `ledgerview_meta` is empty or any of its tables lacks its primary key, and creates no tables where it has seen its own. A restore of data alone
has its keys from the start, so there the check of a view that has gone back finds the missing rows, and the meter keeps the number of its last period in its own row.
A view whose table has been dropped is rebuilt.

## Tests

`RestoreUnderMirrorTest`, and in `DamageTest` `aViewThatGoesBackUnderItsMirrorIsCheckedAgain` and `aTableThatIsDroppedIsNotTakenForEmpty`.

## Cost

To begin afresh in an emptied database, the mirror must be restarted.

## What remains

A mirror that starts on the empty database, or loads the meter in the middle of a restore of data alone, makes `pg_restore` report errors. Repeat that restore with the mirror stopped.
