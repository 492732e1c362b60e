# A voter's native memory crept to its limit

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** a model-run load of a voter of 0.1.0
- **Cases:** none

## How it showed

After 31 GB of compaction, a voter held 1.4 times the memory that its indexes explained.

## Cause

Probably freed memory that the C library kept: [trimming the native heap by hand](../voter-memory.md#the-creep) gave back 479 MiB.

## Fix

The JVM trims that heap every 20 s, and the launcher allows eight arenas. After 16 GB of compaction, memory was at worst 1.07 times what the indexes explain.

## Tests

None. The creep has not been seen since the fix, so no test could be expected to fail.

## Cost

Not measured.

## What remains

No run with the fix has reached 30 GB, so it is not shown to be complete.
