# A stopping voter kept the lead and refused all writes

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run review of the design
- **Cases:** review/stopping-voter-takes-the-lead-and-stops-writes, review/sole-voter-fails-the-writes-it-should-finish

## How it showed

A leader and a follower got SIGTERM together, and no put succeeded anywhere for about 5 s. A sole voter failed the HTTP puts that it had taken.

## Cause

The leader could choose a successor that was stopping too. A node also closed its three ports together, although its HTTP writes go to the leader's native port, which may be its own.

## Fix

A stopping leader prefers a voter that still serves. A node drains its JSON and S3 ports before its native port, and tries to hand over before each.
The longest pause in the first case is now 0.7 s.

A stopping voter may still campaign. If it has the longest log when the leader dies, nobody else can win.

## Cost

At worst a stop takes 7 s longer: a second drain of 5 s, and two more handovers of 1 s.

## Tests

`OnCallTest.aStoppedNodeLeavesFirstAndFinishesWhatItHasTaken` checks the order of the ports. Only the first case checks the choice of a successor.
