# A standby's reader finds a truncated view empty

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of billing and Ledgerview
- **Cases:** clients7/standby-reader-sees-truncated-view

## How it showed

A page was corrupt on PostgreSQL's primary. A repeatable-read transaction on a sound standby got the view's index and none of its 400 rows, with no error. No release truncates.

## Cause

`TRUNCATE` empties older snapshots too. The mirror waited for those that `pg_stat_activity` showed in its database, and a standby's are not among them.

## Fix

The wait is gone. The transaction that truncates also redefines the SQL view, and every snapshot goes by the newest definition. The view then fails in a snapshot
that shows one of the truncated generations and an older file of the table.

Counting walsenders would have missed a standby without `hot_standby_feedback`. Hiding the row of `view_progress` would not have helped a reader that had already read it.

## Tests

`CorruptPagesTest.aSnapshotFromBeforeHoldsNothingUpAndNeverFindsTheTableEmpty`, which uses a snapshot on the primary, and `aViewThatWasEmptiedKeepsItsOptionsAndOutlastsARewriteAndTheLossOfItsEntry`.

The view's condition was also tried by hand, on a model of these tables with a real streaming standby. The old snapshot there found the table empty, and the view failed.

## Cost

Such a reader gets an error, which PostgreSQL words as invalid input for a boolean. A view that was once truncated reads one row of `pg_class` in each query.
The mirror's role must own the view to truncate it. If it does not, the view stays withdrawn until a mirror has run as the owner, and `status` gives the refusal.
