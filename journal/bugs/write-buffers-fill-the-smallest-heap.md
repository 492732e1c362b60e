# A run of large writes filled the smallest listener's heap

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** `FloodsTest`, in a full run of CI on crowded cores

## How it showed

A listener with `-Xmx64m` exited with `OutOfMemoryError` while it applied 2,048 updates of buckets' settings, of 30 KiB each. It had no callers then. Most runs passed, by a few megabytes.

## Cause

When merges fall behind, a store holds three write buffers, and each took up to a tenth of the heap. That ignores what does not shrink with the heap: classes, jars' directories and scratch space.
Earlier reads had also left [each thread's read-ahead](threads-keep-their-own-read-ahead.md), and the event loop's scratch space from its largest pages: 2 MB for a native page, and 7 MB for XML.

## Fix

A write buffer takes at most an eighth of the heap beyond 32 MiB. The event loop frees scratch space that a page has made large, as workers did.

| Code, one run each | Heap after full collections during those writes, of 61 MB |
|---|---|
| Before | 54 to 58 MB |
| With one read-ahead, fewer threads, and scratch space freed | 45 to 50 MB |
| With smaller buffers too | 40 to 44 MB |

## Test

`FloodsTest.bothLiveThroughAKindOfWriteAndServeAnotherCaller`, which without the fix fails only now and then.

## Cost

A listener with a heap under 160 MiB flushes more often: at 64 MiB, 1.7 times as often. A loop allocates its scratch space again after a native page of over 256 KiB.
