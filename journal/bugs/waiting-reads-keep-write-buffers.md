# Reads that waited for the disk kept old write buffers, until the heap was full

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** [the run at full size](../where-the-time-goes.md#the-restart), when all listeners were restarted under load

## How it showed

Twenty listeners with `-Xmx512m` came back with cold pools, under 400,000 reads and 20,000 writes a second. Sixteen exited with `OutOfMemoryError`, 41 to 103 s after their start.

One listener on one core did the same after 102 s, with 15 million keys, a pool of 40 MB, only the first compiler, and `bench --reads 150000 --writes 20000 --connections 80`.
With a quarter of the keys and of the writes, and both compilers, it caught up with its load, and nothing showed.

## Cause

A read keeps to the view in which it began, and a view keeps the write buffers of that moment. Nothing limited how long a read could wait.

Behind 8,192 other pages, a read lost one page from the pool while it waited for the next, and began again. Only four reads of a loop may keep copies of their pages.
So thousands went round for ever, long after their callers had given up, and kept the queue full. In the heap dump, half had waited over 40 times, and they held four flushed buffers: 245 of the 404 MB.

We first suspected the waiting listings' cursors, and the merges' hashes. Together they took under 20 MB.

## Fix

- **Reads keep at most one flushed buffer, apart from those that are at the disk.** A view is outdated once two buffers have been flushed since it was opened. A read that comes back to such a view gives it up, and begins again with the newest. The third time, it gets `Unavailable`. This involves no clock, so it holds at any rate of writes.
- While the disk is behind, a read that has waited for 5 s gets `Unavailable`, as one that waits for a worker does.

The same run then ended after its 150 s, with no wrong answer. The live heap stayed under 200 MB, and held two write buffers at most. It answered about 30,000 reads a second, as before.

## Tests

`LoopReaderTest.aWaitingReadLeavesAViewThatTheStoreWantsBackAndAnswersFromANewOne`, `aReadThatOutlastsOneViewAfterAnotherIsRefused` and `readsThatHaveWaitedForSecondsAreRefusedOnlyWhileTheDiskIsBehind`, and `SmallHeapTest.aViewIsOutdatedOnceItCouldKeepTwoFlushedBuffers`.

## Cost

Nothing for a read that finds its pages in the pool. One that waits reads the clock once, and a counter after each wait. A listing that takes over 5 s behind a long queue is refused, where it might have ended.

## Not chosen

- Refusing a read as soon as one of its buffers is flushed. Every flush would then cost the reads that happen to be at the disk.
- The time limit alone. A burst of writes fills several buffers in 5 s.
- Having the writer wait for such reads. The listener would fall behind the log, and refuse all reads.
