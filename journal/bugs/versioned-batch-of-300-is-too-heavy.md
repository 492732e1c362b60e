# A batch of 300 operations can be too heavy for a versioned bucket

- **Kind:** other broken promise
- **State:** open
- **Found by:** independent model-run testing of writes
- **Cases:** writes/batch-of-300-does-not-fit-a-versioned-bucket

## How it showed

In a versioned bucket, 300 renames of the largest records onto others got `InvalidArgument`, and so did 220. The manual says that 300 operations always fit. The refused batch changes nothing.

## Cause

Such a rename also logs both displaced records with their bodies, and a marker. In a suspended bucket it can remove two null versions as well. That passes `Limits.WRITE_WEIGHT`, 12 MiB, which [protects the readers of the log](heavy-entry-stops-readers.md).

## What was tried

A build with a limit of 26 MiB did not start, since `Sizing` requires room for four copies of an entry. With that check eased, one run sent six such batches in a row, with no other load:

| Renames | Bucket | The entry as JSON | A listener of 64 MiB | JSON `changes` at a listener of 256 MiB |
|---|---|---|---|---|
| 130 | Enabled | 10 MB | Applied it | Served |
| 130 | Suspended | 13 MB | Applied it | Served |
| 300 | Enabled | 23 MB | Applied it | Served |
| 300 | Suspended | 30 MB | Applied it | 503, too large for its heap |

We had expected the smallest listener to run out of heap, and it did not. But a refusal that the writer can act on would become a stream that others cannot read, also on nodes of 0.6.0, and the budgets would no longer bound a node's memory. So the limit stays.

The weight is mostly repeats: a displaced record is logged as the old value of its object, and again as the new value of its old version. Logging it once needs a new format of entries, and of changes.

## Tests

`WriteWeightTest.threeHundredRenamesOfTheLargestRecordsFitAVersionedBucket` is expected to fail.
