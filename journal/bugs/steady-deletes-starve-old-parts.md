# Steady deletes keep a leader from freeing older parts

- **Kind:** other
- **State:** fixed
- **Found by:** a model-run review of shared blobs
- **Cases:** none

## How it showed

In a test, a leader had the parts of 5,000 objects to remove, and got a steady flow of further deletes. Some of the 5,000 were never announced.
A backlog below 4,096 did not show it, because a new leader searches once before anything is due.

## Cause

`PartRemover` searched the store only while it knew of no removal. Two like faults lay behind that. Each removal that it had no room to note put the search off to a later entry,
and each search began at the first bucket.

## Fix

`RemovalSearch` goes through all stored removals in steps, however many new ones there are. What a step finds joins the queue, and the next step follows when all of that has had a turn.
A step that fails is tried again.

## Tests

`DeferredFreesTest.steadyDeletesDoNotKeepALeaderFromALargeBacklog`, with and without an election.

## Cost

The queue can hold 8,192 removals, where it held 4,096.
