# An archiver goes on in a lost branch

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the fix for kept logs of 0.4.0
- **Cases:** testing/cases/stream/archiver-goes-on-in-a-lost-branch

## How it showed

Under 0.4.0, a leader logged about 50 large batches that could not commit, and all disks were copied. The other voters went on, and an archiver followed them and stopped.
All voters went back to the copies. One later returned on its own disk, and was upgraded. It gave the archiver 5 puts that the cluster does not have, and the archiver then recorded a gap.

Without the uncommitted batches, or before [the fix that brought this](upgrade-hides-a-kept-log.md#fix), the archiver got none.

## Cause

`Lineage.onlyEraAt` takes every index before the first restart to have had only one committed entry. But a leader on an old disk commits its whole log, and names its start after that.
The logs forked at index 22, and the restart came at 71. So the archive's position, 36, got the present log's era, and the kept files began too late to refute it.

It needs files that name no membership and begin after the fork, and a reader with no era that is already in the lost branch. That reader gets entries only up to the restart.
By reading, the node then gives them to a search with `include_detached` too, since it [remembers what a cursor told](one-cursor-unlocks-a-lost-branch.md).

A wrong guess was that `--trust-disk` could leave a fork with no restart, by electing a voter that had never rebooted. In a run with writers waiting, that voter won the lost branch's term at the same index, and a sound cursor got no lost write.
A leader takes writes only once its barrier commits, and by then it has named the start of each voter in its quorum.

## What remains

Nothing. [A kept segment now proves itself](../kept-segments-prove-themselves.md), and `Lineage.onlyEraAt` is gone. `DetachedProofTest.aSpoolIsNotGivenOnceAnOldDiskHasBroughtBackWritesThatHadNotCommitted` and `andOtherwiseByNothing` guard that.
