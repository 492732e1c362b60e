# A standby mirror moved on rows that a restore had replaced

- **Kind:** wrong answer
- **State:** narrowed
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

## What remains

A restore of data alone to exactly the index of a mirror's own last commit is found only by the periodic audit. It takes a mirror that committed nothing between the dump and the restore.

`DamageTest.aRestoreToTheIndexOfAMirrorsLastCommitIsNoticedBeforeItsNext` is expected to fail.
