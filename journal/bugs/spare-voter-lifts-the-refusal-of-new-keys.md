# A spare voter lifted the refusal of new keys

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the replicated core
- **Cases:** consensus/spare-voter-lifts-the-refusal-of-new-keys

## How it showed

Two of three voters were short of disk. A fourth was started and not yet added. The leader took new keys again, and both small disks filled.

## Cause

`Shortage` counted every node of the directory that was no listener, and compared that with the number of real voters.

## Fix

It keeps only the membership's voters: for the quorum, for successors and for its message, for disk and memory alike.
The directory still lists the others, since a joining voter's progress must show. `VoterClocks` and `LatencyMonitor` already went by the membership.

## Cost

None known.

## Tests

The rows of `ShortageTest` with a spare voter.
