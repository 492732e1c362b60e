# A refused start by root shut the running node out of its data folder

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to credentials
- **Cases:** none

## How it showed

A voter ran as user 10001 on a folder that root owned, with mode 777, as a container's volume often has. Root started the same node again, and was refused because the folder was in use.
The folder then had mode 770. The running voter stopped answering, and after a restart logged `AccessDeniedException` until it was stopped. That happened in both runs, and not on 0.4.0. No release had it.

## Cause

[Closing the folder to other users](data-files-follow-the-umask.md) came before the lock. It also relied on `chmod` failing wherever the node's user is not the owner, but root's succeeds.

## Fix

The folder is closed only under its lock, and only if its owner also owns the lock file, which the node's user made. The steps above now leave the voter serving.

## Tests

`DataFolderTest.aSecondNodeThatIsRefusedLeavesTheFoldersMode`, and `rootDoesNotShutTheNodesUserOutOfAFolderThatItDoesNotOwn`, which needs root.

## Cost

None. The node could not close such a folder either, and the launcher's umask still covers its new files.
