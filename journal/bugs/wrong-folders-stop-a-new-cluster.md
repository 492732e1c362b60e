# Wrong folders stop a new cluster before its first commit

- **Kind:** crash or hang
- **State:** open
- **Found by:** a sweep of the simulator, at seeds 6028146 and 6040338 of `3540a8ed`
- **Cases:** none

## How it showed

A new cluster elected its first leader. Before they had stored any entry, most voters restarted on empty folders, and later went back to their own. No leader was elected again.
Nothing had been committed, so nothing was lost. It has not been tried on real processes.

In 6028146, `status` said to stop all voters, and to create or restore every one on an empty folder. That is the way out.
In 6040338 one voter was on a wrong folder again, and `status` said that a majority had lost data, and to restore a backup.

Seed 2229, which is among those that CI runs, tells the same story since writes are admitted differently. Four of five voters restart on wrong folders 1.5 ms after the first election.

## Cause

The leader names each start that answers it, so its log named the starts on the wrong folders. Those entries could not commit.
The real folders were still blank, and had never run under those start ids. `RollCall.wasCreatedAgain` therefore counted them as lost, which stopped the only voter with entries. That voter in turn refused the blank logs its vote.
With that rule switched off, all three seeds pass.

The checker said "at format level 1", and we first suspected the rules of that level. It says so of any cluster that has yet to commit a higher level.

## What remains

The rule must stay: it keeps [a voter of an earlier history](voter-forgets-its-history.md) from taking over voters that were created again. It cannot ask that the naming be committed, since a disk of 0.2.0 may know of no commit.
A first leader could instead put off naming starts that were not in its roll call. That changes the rules on which quorums rest, and was not tried.

## Tests

`MistakenFoundersTest.theClusterStartsOnceTheyAreBackFromWrongFolders` is expected to fail. The other tests there show that the same restarts on the right folders do no harm, and that the stopped cluster has committed nothing and says what to do.

`SeedsTest.theSeedWithWrongFoldersBeforeTheFirstCommitPasses` is expected to fail too. A sweep in `SeedsTest` still runs and reports seed 2229, and lets it fail only in this state. Any other seed that meets the bug fails the sweep.
We rejected excusing the state in the checker for progress: every seed that met it would have counted as passed, unseen. If a change gives seed 2229 another story, delete its two tests and its exception.
