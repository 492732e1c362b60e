# Batches of copies exhausted the leader's heap

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the service under stress

## How it showed

Sixteen clients each kept 1,500 batches of 30 copies in flight. A voter with 256 MiB exited, and one with 1 GiB served no other write for up to 47 s.

## Cause

`WriteInbox` held 32 MiB of requests at any heap, and counted only their bytes. A prepared copy has seven keys, each with the bucket's name.

## Fix

`ReadSet` measures the keys that any kind of write declares, and `PendingWrite.cost` adds them to the request's bytes. The inbox and the pipeline both count that, and the inbox's room follows the heap.
Sharing the keys within a batch was rejected: it would shrink this one shape, and bound none.

## Cost

Below a heap of 2 GiB, a leader refuses a burst sooner, and clients retry. The inbox is still shared by all credentials, so a flood can make another caller retry too.

## Tests

`BulkPaceTest.waitingCopiesTakeASmallPartOfTheHeap`.
