# A node takes a folder that it cannot see for missing, and writes into one that it never opened

- **Kind:** lost data
- **State:** narrowed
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
The node then reopens on whatever is at the path. If another RocksDB store is at its own store's path, it exits without closing its own: RocksDB flushes and deletes by
path as it closes. Turning those two off was not enough, since the other store's manifest was still overwritten.

The same mistake elsewhere: `backup` and `export` no longer replace a file that appeared while they ran, and a damaged part no longer deletes the earlier one,
which may be the last copy. Putting the folder's inode into the start mark was rejected: a copy put back at the path would count as unproven, not as lost.

## Tests

`DataFolderTest`, `PresenceTest`, `WholeFileTest`, `ArchitectureTest`. `DataFolderTest.aFlushWritesNothingIntoAFolderThatHasJustBeenMounted` is expected to fail.

## Cost

Two stats for each sync of the log. A voter needs a restart after a late mount. `damaged/` keeps every log, and two stores in place of one.

## What remains

RocksDB asks nobody before it writes. If a volume is mounted under a voter that is flushing or compacting, then for up to 100 ms, and until those jobs end, it can harm tables of
the store on that volume. Checksums find that. A waiting voter has no such work. A mount can also fall between a check and the one call that follows it.
