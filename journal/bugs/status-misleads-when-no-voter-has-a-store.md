# `status` asked for no action when no restored voter had a store

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of restores
- **Cases:** none

## How it showed

Every restored voter's store was damaged before the first election. `status` said "copying from : 0% of 0 MiB", "No action is needed", and to run `init` again.

## Cause

A node that needs a checkpoint was described as one that is getting it.

## Fix

A voter to which no node is sending one says so, and what to do if that lasts. `status` says when that holds for every voter.

## Tests

`TwoHistoriesTest.statusSaysWhatToDoWhenNoRestoredVoterHasAStore`, in the acceptance tests.

## Cost

None.
