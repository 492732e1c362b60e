# A read of many keys that began again also went on in its closed view

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of [the fix for reads that kept write buffers](waiting-reads-keep-write-buffers.md), before its release

## How it showed

A listener with a heap of 64 MiB and `-Dquarry.storeDivisor=32` served `stat-many` while batches rewrote its keys. Its event loop logged `NullPointerException`.
In 100 s it stopped serving three times to reopen its data folder, and once set its sound store aside as damaged. No answer was wrong.

## Cause

`stat-many` has up to 64 waits for the disk at once. When the first came back to an outdated view, the read closed that view and began again, but the others still counted.
They found no view, or went on in the closed one, and could have answered with its records under the new index. If their file had been deleted by then, the node took that for a fault of its disk.

## Fix

Each wait belongs to one attempt. `LoopRead` ignores those of an earlier attempt, and their failures, as it does those of a read that has ended.

## Test and cost

`LoopReaderTest.aReadThatBeginsAgainIgnoresWhatItHadWaitedFor`. The cost is one comparison after each wait.
