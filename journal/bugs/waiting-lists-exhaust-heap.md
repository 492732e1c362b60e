# Waiting lists exhausted a listener's heap

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the listener store
- **Cases:** lstore/waiting-lists-exhaust-listener-heap

## How it showed

8,000 folder listings at once, on a store six times its pool, ended a listener with a 2 GiB heap. At 256 MiB, 400 were enough.

## Cause

A read that has waited for the disk eight times copies its pages into the heap, so that a small pool cannot starve it. That is up to
2 MiB for each of 8,192 reads on a loop, and nothing counted it.

## Fix

`PoolFetcher` lets four reads of a loop keep pages at a time. The others go on from the pool, and take a place when one is free. A
shared budget of pages would not do: every read could hold a part of it, and none finish.

## Tests

`SmallPoolTest.onlyAFewWaitingReadsKeepPagesInTheHeapAndAllOfThemEnd`.

## Cost

Under a pool that is far too small, reads that would starve each other take turns.
