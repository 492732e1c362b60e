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

## What remains

A branch passes if it ends before the gap does, or the running meter reads it, and the eras do not show its fork. That takes one of these:

- Running voters were cloned with their memory, so that neither copy has a new term. Then nothing that a node or a mirror holds tells the two apart.
- The node runs 0.4.0.

`DetachedLogTest.norThoseOfOneThatEndsWithinTheGap` is expected to fail.
