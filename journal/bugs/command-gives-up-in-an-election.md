# Commands that ask the leader gave up during an election

- **Kind:** other
- **State:** fixed
- **Found by:** a full run of the tests on a busy machine

## How it showed

`PartlyDoneTest.aVoterIsNotReplacedByOneThatAlreadyVotes` once got exit code 5 in place of 2. Its message was not kept, so the link to this cause is inferred.

## Cause

`voter replace` and `voter remove` asked one node, once, for the leader, and failed at once if it knew none. A new cluster on busy cores often has a second election.
`storage-class list` and `credentials revoke` each had a copy of that code.

## Fix

All four call `ClusterAdmin.leaderStatus`, which waits for a leader that most voters follow, until the command's timeout.

## Cost

With no leader, these commands now fail after their timeout, and not at once.

## Tests

`PartlyDoneTest.aCommandThatAsksTheLeaderWaitsOutAnElection`. Its first version only killed the leader, and passed without the fix, since that failover is quicker than a command's start. It now begins with no majority.
