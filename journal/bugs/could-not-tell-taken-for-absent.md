# A node takes a folder that it cannot see for missing, and writes into one that it never opened

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the manual's procedures, and a review of file handling
- **Cases:** user/late-mount-marks-sound-voters-lost, review/failed-stat-discards-sound-log

## How it showed

One EIO from a stat of `log/` made a sole voter set its sound log aside and never serve again. A volume that was mounted under a waiting voter got
the empty mount point's `voter` file, which records a loss; on a majority that stopped the cluster for good.

## Cause

`Files.exists`, `isDirectory` and `isRegularFile` answer false after any error. A data folder was locked by descriptor and written by path.

## Fix

`Presence` throws unless it knows, and `ArchitectureTest` forbids the three methods. `DataFolder` uses `FolderLock`: each sync, each job of a `DiskWorker` and each
deletion of a segment first checks that the path leads to the locked folder, as does the look at the disk every 100 ms. A listener's store checks its own folder.
The node then reopens on whatever is at the path.

That left RocksDB, which writes by path and checks nothing. Release 0.3.0 exited without closing its store, since turning off the flush and the deletions
at a close still overwrote the other store's manifest. A flush or compaction that was under way could harm the mounted store all the same, and any mount could fall
between a check and the call after it.

Now changes go through an open descriptor of the folder. `HeldFolder` gives the path `/proc/self/fd/N`, which no mount redirects. RocksDB gets that path for its store,
and `Disk.held` gives it for each overwrite, rename and deletion in the log, the state and the small files. The voter closes its store and reopens on the volume, with no restart.

Making that path the root of the whole data folder was rejected, because every message would then name `/proc`. RocksDB's errors are translated back. RocksDB also
recognizes a second opening within a process by its path, so `StoreFolder` now makes that check by inode.

The same mistake elsewhere: `backup` and `export` no longer replace a file that appeared while they ran, and a damaged part no longer deletes the earlier one,
which may be the last copy. Putting the folder's inode into the start mark was rejected: a copy put back at the path would count as unproven, not as lost.

## Tests

`DataFolderTest`, `StoreFolderTest`, `PresenceTest`, `WholeFileTest`, `ArchitectureTest`. `DataFolderTest` stands in for a mount by swapping two folders.

## Cost

Two stats for each sync of the log, and a stat for each rename or deletion. A node needs `/proc`. `damaged/` keeps every log, and two stores in place of one.

## Subfolders, and the opening of a store

`/proc/self/fd/N/log` still crosses a mount on `log`. So `HeldParts` also holds `log` and `state`, and each sync checks that they are in place, at two more stats for each.
Both stores are opened through the held path, which closes the gap between a check and the call after it. So does a checkpoint.
`DataFolderTest.aVolumeThatIsMountedOnASubfolderIsNoticed` and `aListenersFlushWritesNothingIntoAVolumeOnItsStatesFolder` show it.

A running store holds its own folder only under RocksDB. A listener's store is a copy, and checks its folder before each change.
