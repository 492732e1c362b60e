# A restore cannot be run again

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of restores
- **Cases:** leads/killed-restore-cannot-be-run-again, operator/second-restore-is-refused

## How it showed

After a killed or a mistaken restore, the next was refused, and the message led to a voter that never became ready.

## Cause

`ReplicaStorage.format` took its own unfinished folder and start mark for those of a voter that has run.

Reading it also showed that a restored voter's log began at index 0 until its first start. If its store was damaged before then, it passed for a new and empty voter.

## Fix

`NewVoter` marks the folder with `quarry-meta.unfinished` until `identity` is written. A folder with that file and no identity is cleared by the next attempt, and no node starts on it.
A missing identity alone proves nothing, since a voter that has run can lose it.

A start mark stands in the way only once a start has replaced the one that creation wrote. A finished folder is never replaced, except those that `restore --dir` finds unused where
no cluster was completed. Each refusal names the way out.

The log is created at the backup's position, so a voter without its store waits for a checkpoint.

## Tests

`NewVoterTest`, and `BackupTest.aLocalRestoreThatStoppedBetweenItsVotersCanBeRunAgain`.

## Cost

Six more syncs of a folder at creation.
