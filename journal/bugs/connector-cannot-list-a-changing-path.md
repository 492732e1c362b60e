# The connector cannot list a path while it turns into a directory

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** testing/cases/tools/connector-cannot-list-a-path-that-always-existed

## How it showed

Each file `t/N` was renamed to `t/N/part-0` in one step, while listeners were paused for a few milliseconds. `listStatus` of `t/N` threw `FileNotFoundException` in 1,996 of 37,438 calls,
and in 1,969 of 28,807. Plain S3A did so in none of 7,491.

## Cause

`FileTree.list` joins an empty listing from before the rename with a stat from after it. [The fix for `exists`](connector-misses-a-changing-path.md) did not reach it.
By reading, `listFiles` and `listLocatedStatus` share the fault, and `FileTree.summary` misses the opposite change.

## Fix

If neither read finds anything, the connector lists again. `summary` is unchanged: like `exists`, it asks about the file first, and can miss the opposite change.

## Test and cost

`ConnectorFaultTest` puts the rename between each two reads. Its test of `summary` is expected to fail. Listing a missing path takes one more read.
