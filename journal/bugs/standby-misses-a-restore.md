# A standby mirror moved on rows that a restore had replaced

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** a model-run reading of the code, and then a test
- **Cases:** none

## How it showed

A mirror took over a database whose catalog had been restored without its rows. It applied new changes, and published an index for a view that lacked every older object.

## Cause

A mirror read a view against its checksum before its first commit, and again only if the index fell below that of its own last commit. A standby's
last commit is old, so almost any dump is ahead of it.

## Fix

`TakeoverCheck` trusts a generation only where this process left it, or where a commit of unknown outcome would have left it.

That alone would have made a second mirror read every row without end, since two mirrors raced for each commit. So the mirror that loses now stands by until the view has had no commit
for 2.5 s, as the meter already did; both use `Standby`. The first version also stood by when the index had gone back, which showed restored
rows for 3 s longer. `aViewThatGoesBackUnderItsMirrorIsCheckedAgain` caught that.

Rejected: a standby could note the index at each of its looks, and so see it fall without reading any rows. It would still miss a restore while it was paused or cut off, which is just when one is likely.

## Tests

`DamageTest.aStandbyThatTakesOverAfterARestoreChecksTheRowsFirst`.

## Cost

A takeover takes about 3 s longer, and reads the view once, as a restart does. For the inventory that is a read of every object's row.

## The fix in 0.6.0

A restore of data alone to exactly the index of a mirror's last commit was found only by the periodic audit. Each commit now compares a stamp of the view with the one that this process left, and reads the rows again if it differs.

| Stamp | Judgement |
|---|---|
| SQLite's `data_version` | Any other process's commit changes it, so a second mirror for a custom view would have every view read again at each commit. Not built |
| A silence of some seconds | Each election would cost a reading of the inventory. Not built |
| **The `xmin` of the catalog's row** | Exact, but only PostgreSQL has it |
| **The view's last key** | It shows an emptied table in both, and SQLite's dumps bring that key last |

That costs two small queries a commit in SQLite, and four in PostgreSQL. `DamageTest.aRestoreToTheIndexOfAMirrorsLastCommitIsNoticedBeforeItsNext` had been expected to fail, and the test after it restores only some rows.
