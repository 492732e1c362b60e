# A rebuilt view lacked the changes of a commit that had failed

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** `SeededPeriodsTest`, after one more request had shifted its random draws. Before that change, seed 20 showed it

## How it showed

`bucket_usage` was published with wrong counts and sizes. No release had this.

## Cause

A build that defers its changes stores the index 0, and its scan's position stands still while it applies them. After a commit had failed, the mirror compared
the stored position with the one that the commit would have stored. They were equal either way, so it dropped the batch as committed.

## Fix

For such a batch `Slot.align` also compares the times that each commit stores. If those are equal too, nothing tells, and the build starts again.

## Tests

`SlotTest`, and `SeededPeriodsTest` with `-Dledgerview.periodSeeds=40`. Its default of four seeds had missed it.
