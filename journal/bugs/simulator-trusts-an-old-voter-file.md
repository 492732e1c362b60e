# The simulator passed `--trust-disk` for an old voter file

- **Kind:** other
- **State:** fixed
- **Found by:** a sweep of a million seeds
- **Cases:** seed 2558738 with `--voters`, at commit 7ef75792

## How it showed

"P6 one history: v1 has committed a different entry at index 26", with three voters.

| Time, ms | Step |
|---|---|
| Until 1,000 | v3 leads, and commits up to entry 36 with v1. v2 has 22 |
| 993 | v1 is killed, and its oldest log files are deleted |
| 1,006 | v1 starts, records the loss in its voter file, discards its log and begins one at its store's entry 25 |
| 1,011 | v1 loses power before its first save. A torn copy keeps the new log, and puts back the voter file from before the loss. It has no watermark file |
| 1,069 | v1 is started with `--trust-disk`, and is verified |
| 1,117 | v3's disk is emptied, since no other counts as harmed any more |
| 1,585 | v2 elects v1. Entries 26 to 36 are on no voter, and others commit there at 5,533 |

## Cause

The simulator left the assumptions: `--trust-disk` is not to be passed for an old copy. What followed is [a known bug](trusted-old-copy-loses-writes.md).

`Disk.restore` tells an old copy by the start id, the voter file's counter and the log's end. A real voter file counts the recording of a loss as a write
(`FileVoterStore.recordLoss`), and the simulated one does not. So the copy seemed to have lost nothing, and the disk still passed for one that knows of its harm.

## Fix

`Disk.restore` also returns true when the disk had recorded a loss and the copy has not.

## Tests

`ErasedLossTest.theSimulatorKnowsAnEarlierVoterFileForAnOldCopy` fails without it. The class also has the schedule, which forks only with both the earlier voter file and the flag.
On real files, `ReplicaStorageTest.damageIsSetAsideAndTheDiskIsLostWhereverTheRepairIsInterrupted` shows that a crash alone does not erase the loss.

## Cost

In 20,000 seeds with `--voters`, 110 more restored copies count as old.
