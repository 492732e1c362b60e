# Every local user could read a node's log and store

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of credentials
- **Cases:** none

## How it showed

A voter of 0.4.0 that was restored and started under the umask 022 left 26 files and folders open to other users. They hold every tenant's keys and inline bodies.

## Cause

Only the systemd units set a umask.

## Fix

The launcher takes other users' rights out of the umask for the commands that write a node's files. Whatever locks a data folder also closes the folder itself, which covers the files of earlier releases and a JVM that is started without the launcher.
The group keeps its rights, since a pod reaches its volume through them. A sticky folder, or one of another owner, is left as it is.

Giving each file its mode was rejected, because RocksDB creates its own. Exports and Ledgerview's database are made for other programs to read, and still follow the umask.

## Tests

`DataFolderTest.aNodeClosesItsFolderToOtherUsersUnlessAllShareIt` and `LauncherTest.otherUsersCanReadNoneOfANodesFilesWhateverTheUmask`.

## Cost

A user that must read a data folder has to be in its group.
