# A store with only the first entry passes for a restored backup

- **Kind:** crash or hang
- **State:** open
- **Found by:** a sweep of the simulator, at seed 7007926 of `10d20713` with `--voters`
- **Cases:** none

## How it showed

The first leader of five voters committed entry 1, and was cut off before the others knew that. Its disk was rolled back, and it later lost its log and its `voter` file, but kept its store.
No leader was elected again, though only two disks of five had been harmed. `status` said that the voters "were not all restored from the same backup". None had been restored.
No client's write had been acknowledged. It has not been tried on real processes.

## Cause

`VoterRecord` gives a voter with no start id and a blank log its log's base as its origin. A log is blank until it holds a membership, and entry 1 held none.
So the voter took index 1 for its origin, where the others had 0. Voters with different origins give each other no vote.

## What remains

No fix was tried. By reading, emptying that voter's folder removes the false origin.

## Tests

`FirstCommitTest.aStoreWithOnlyTheFirstEntryIsNotTakenForABackup` replays the seed, and is expected to fail. It is skipped if a change gives the seed another story.
A scripted power cut at the first commit did not show the bug, because that commit covered four entries.
