# `status` asked for no action when no restored voter had a store

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of restores
- **Cases:** status-ignores-listeners-store

## How it showed

Every restored voter's store was damaged before the first election. `status` said "copying from : 0% of 0 MiB", "No action is needed", and to run `init` again.
The first fix advised starting nodes or restoring a backup, even where a running listener held every write. Following that lost the writes since the backup.

## Cause

A node that needs a checkpoint was described as one that is getting it. Voters take checkpoints only from voters, so a listener's store helps only through a rescue.

## Fix

A voter to which no node is sending one says so, and what to do if that lasts: start the voters, or else restore, from a listener's folder (`backup --data-dir`) if one has a store. `status` says when that holds for every voter.

## Tests

`TwoHistoriesTest.statusSaysWhatToDoWhenNoRestoredVoterHasAStore`, in the acceptance tests.

## Cost

None.
