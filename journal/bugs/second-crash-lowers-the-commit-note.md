# A second crash lowered a voter's commit note

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the cold log
- **Cases:** second-crash-lowers-the-commit-note

## How it showed

A voter was killed, killed again while it replayed its log, and then outrun. It kept changes only up to index 60 of the 172 that it had served. The namespace was whole.

## Cause

`CommitRecorder` started from the store's position, so a partial replay overwrote the last run's note with a lower index.

## Fix

`ReplicaStorage` writes no note below the one that it found at its start, if the log holds that note's entry. A note of another log is replaced.
The fixer then noticed that the note outlived a reset of the log, and would vouch for uncommitted entries of the next. A reset now ends it.

## Tests

`ReplicaStorageTest.aReplayDoesNotLowerTheCommitNote`, `aCommitNoteVouchesForNothingInALogThatReplacesItsOwn` and `aCommitNoteOfAnotherLogIsReplacedByALowerOne`.

## Cost

None.
