# A copy in the old format can be far larger than its estimate

- **Kind:** other
- **State:** fixed, before any release had it
- **Found by:** [a model-written review](../review-of-the-last-changes-of-0.4.0.md)

## How it showed

A store of 100,000 keys was exported in the format of 0.3.0. All keys had the same ending.

| Ending | Store, MB | Copy, MB | Ratio |
|---|---|---|---|
| `.parquet` | 3.1 | 3.2 | 1.0 |
| 57 bytes, as Spark names its files | 3.2 | 6.8 | 2.1 |
| 200 bytes | 3.6 | 22.8 | 6.4 |
| 900 bytes | 6.3 | 102.7 | 16.3 |

## Cause

Below format level 3, a listener writes its checkpoints in the old format, which stores every key's ending in full. It begins if it has room for twice its store (`ListenerStore.oldFormatBytes`),
and `OldFormat.export` did not look at the disk again. So the copy could use up the disk's reserve. No run has filled a disk in this way.

## Fix

The export looks at the disk before each run and after each MiB, and gives up once it has reached the reserve. The partial copy is deleted.
An exception would have failed the replica, so `Checkpoints.create` has a callback for giving up.

The listener then raises its estimate to twice what it had written. It therefore refuses receivers until it has more room or a smaller store, and does not repeat the attempt at once. A restart forgets that estimate.

## Tests

The test went in 0.6.0, which [refuses the node that it needed](../only-the-previous-release.md).
