# Another branch of the log fills a billing gap

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** a model-run review of detached logs

## How it showed

On the model's log, a detached stretch shared the meter's position and forked 25 entries later. Seven periods were completed with its sums. No real cluster has shown it.

## Cause

The meter, and a gap's replay, check hashes only forward from their own position.

## Fix

- A node gives a detached entry only if [its era proves it](kept-log-gives-a-lost-branch.md#fix). This protects every reader, however early the branch ends.
  The first rule only ended a stretch where it disagreed with the eras. A seeded test showed that two elections in a row passed it.
- Before a replay, the mirror follows the hashes to the gap's end, and sums nothing if they lead elsewhere. This also works with nodes of 0.4.0, and needs no eras.

Refusing every stretch that ends before the gap does was rejected, since no gap could then be filled in part. Recording eras in the names of kept files would have missed those that 0.4.0 has kept.

## Tests

`DetachedLogTest.norAreThoseOfABranchThatForksAfterTheMeter`, `ChangeFeedTest.thoseOfAnotherBranchGoToNobody`, and the seeded `DetachedProofTest.throughForksElectionsResetsAndDamage`.

## Cost

A gap's entries are read once more before it is filled, and each stored gap costs every node one more small request a minute.

## The fix in 0.6.0

Clones of running voters share their eras, so only hashes tell them apart. A replay now takes a node's entries only if their hashes lead to the gap's end, and otherwise only the archive's.
A kept log that ends within a gap therefore fills none of it. `DetachedLogTest.norThoseOfOneThatEndsWithinTheGap` had been expected to fail.

## What remains

Running voters were cloned with their memory, and a node of the clone has joined the original. A meter that stands just where that node's kept log begins reads it as any other page, before any gap is recorded.
Pages do not say that they come from a kept log. If they did, the meter could record a gap instead, but `bucket_usage` would have to refuse them too, since the meter resumes from its totals. That was not built.
