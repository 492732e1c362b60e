# Another branch of the log fills a billing gap

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** a model-run review of detached logs

## How it showed

On the model's log, a detached stretch shared the meter's position and forked 25 entries later. Seven periods were completed with its sums. No real cluster has shown it.

## Cause

The meter, and a gap's replay, check hashes only forward from their own position.

## Fix

- A node holds each detached entry against its own log's eras (`Lineage.contradicts`), and ends the stretch at the first that disagrees. Voters that start from copies of disks log a new term and a membership.
  So at the fork, either the stretch has a write where this log begins an era, or it has a membership with another fingerprint. This protects every reader, however early the branch ends.
- Before a replay, the mirror follows the hashes to the gap's end, and sums nothing if they lead elsewhere. This also works with nodes of 0.4.0, and needs no eras.

Refusing every stretch that ends before the gap does was rejected, since no gap could then be filled in part. Recording eras in the names of kept files would have missed those that 0.4.0 has kept.

## Tests

`DetachedLogTest.norAreThoseOfABranchThatForksAfterTheMeter`, `ChangeFeedTest.thoseOfAnotherBranchGoToNobody`, and the seeded `LineageTest.aLogContradictsNoEntryOfItsOwnAndABranchBeforeItsFirstWrite`.

## Cost

A gap's entries are read once more before it is filled, and each stored gap costs every node one more small request a minute.

## What remains

A branch passes if it ends before the gap does, or the running meter reads it, and the eras do not show its fork. That takes one of these:

- Running voters were cloned with their memory, so that neither copy has a new term. Then nothing that a node or a mirror holds tells the two apart.
- The node runs 0.4.0.
- The branch has two elections in a row just where the other log has its term and its membership. The seeded test found this after the rule had seemed complete. An election's entry does not name its membership, so its era is unknown.

`DetachedLogTest.norThoseOfOneThatEndsWithinTheGap` is expected to fail.
