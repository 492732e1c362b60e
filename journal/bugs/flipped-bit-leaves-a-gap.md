# One flipped bit in the only long log left a gap in the archive

- **Kind:** lost data
- **State:** fixed
- **Found by:** a model-run test of real processes
- **Cases:** latest/flipped-bit-deletes-the-cold-log

## How it showed

The node kept [its cold log](damaged-log-deletes-the-cold-log.md), but an archiver that was behind lost the entries of the damaged log itself.

## Cause

A damaged log was set aside whole. In the cold log, one flipped bit cost its segment.

## Fix

Before a log is set aside, `LogSalvage` links its sound stretches into the cold log, as detached. A listener keeps all of them. A voter keeps the one that its commit note names, since any other may have been voided.

`SegmentMender` finds a single flipped bit in a header, frame or body from its checksum. An entry counts as mended only if the hash chain agrees. The cold log corrects the byte when a reader reaches it.

Mending the log in place at the start was not built. A voter would then go on voting from a disk that has proved faulty.

## Tests

`ReplicaStorageTest.aFlippedBitCostsTheChangeStreamNoCommittedEntry`, `ColdLogTest.aFlippedBitInAnyByteCostsNothing`, and the seeded test after it. The case now ends with no gap.

## Cost

A start with a damaged log reads it twice more. Deleting `damaged/` frees those files only once the cold log has let them go, which it does when the disk needs room.
Heavier damage still destroys entries, and the rest of their segment is not served.
