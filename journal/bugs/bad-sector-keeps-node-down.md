# One unreadable sector keeps a node down

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** independent model-run testing of the core on a failing block device
- **Cases:** sectors/bad-sector-keeps-voter-down, sectors/bad-sector-stops-listener-for-good, sectors/bad-sector-in-a-small-file

## How it showed

A voter never opened its folder, or a node stopped and reopened without end. Wrong bytes in the same sector healed.

## Cause

A read error is never taken for damage.

## Fix

After every second stop for an I/O error, `BadSectors` reads the closed log and store whole. A place counts as damage if it fails four times, a second apart, while a probe can be written,
synced and read back from the device. Its part is then set aside, as for wrong bytes. More than three unreadable files look like a device that is partly away, and nothing is moved.

Independent model-run reading of that found that the count of stops never falls, and that RocksDB's own text logs were read too. Two passing errors could so condemn a sound store. Those files are now skipped.
The count stays, since a bad sector in cold data stops a node only once in hours.

The search also reads `identity`, `voter`, `state/live` and an unfinished conversion, and sets each aside as for wrong bytes. A bad piece of 256 KiB between two sound ones does not count towards the three files.

## Tests

`BadSectorsTest`, in which `aLogWithBadSectorsInFourOfItsFilesIsSetAside` is expected to fail. The cases stay in `testing/cases/sectors`, since only they give a running node a real I/O error.

## Cost

The node stays closed while it reads its folder. As with wrong bytes, a sole voter stops serving its sound keys too, unless its log can rebuild the store.

## What remains

A node still stays down on a file system without direct I/O, or if more than three files are unreadable at an end or for longer than one piece. The error is known by its English text.
