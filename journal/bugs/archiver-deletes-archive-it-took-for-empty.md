# The archiver deletes an archive that it took for empty

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the manual's steps, and of the code against what it relies on
- **Cases:** review/archiver-wipes-archive-it-took-for-empty, user/archiver-started-before-its-disk-deletes-the-archive

## How it showed

An archiver started on a bare mount point and waited for the cluster. The volume was mounted meanwhile. When the cluster answered, every base and
file of changes was deleted, and `--verify` called the new, empty archive whole. Copying an archive in during the wait, or one failed stat, did the same.

## Cause

`ArchiveWriter` decided once, by `Files.exists`, that there was no archive. Any time later it renamed an empty manifest over the real one, and deleted
what that did not name. Its lock was on a file that the mount had hidden.

## Fix

- `FolderLock` remembers which file it locked. Every sync checks that the path still leads to that file, so nothing is renamed into another folder. The
  archiver also checks before it truncates or deletes.
- Creating links the first manifest, so it cannot replace one, and deletes nothing.
- Whether there is an archive is read from the folder's listing, whose errors are errors.

The archiver exits when it notices. Taking up the new folder in place was rejected: a copy may be only half there.

## Tests

`ArchiverTest.anArchiveThatTakesTheLockedFoldersPlaceIsLeftAsItIs`, and `anArchiveThatIsCopiedInWhileItWaitsIsLeftAsItIs`.

## Cost

A few stats a second. A new archive needs a file system with hard links.
