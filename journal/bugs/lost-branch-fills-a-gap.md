# Another branch of the log fills a billing gap

- **Kind:** wrong answer
- **State:** open
- **Found by:** a model-run review of detached logs

## How it showed

On the model's log, a detached stretch shared the meter's position and forked 25 entries later. Seven periods were completed with its sums. No real cluster has shown it.
`DetachedLogTest.norAreThoseOfABranchThatForksAfterTheMeter` is expected to fail.

## Cause

The meter, and a gap's replay, check hashes only forward from their own position.

## What remains

No fix was built. By reading, a wrong sum takes two clusters that ran at the same time from copies of the same disks. After a plain return to old disks, the lost branch is the one that served its time.

Reading the stretch through to the gap's end before summing it was rejected on paper. A branch that ends earlier looks just like a true stretch, and a reply does not say that it is from a detached log. So no gap could be filled in part any more.
