# Each reading thread kept megabytes of its own

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the core
- **Cases:** core/pinned-listings-exhaust-a-listeners-heap

## How it showed

One caller listed a pin, a page at a time. A listener with `-Xmx64m` and four cores exited with `OutOfMemoryError` after about 200 pages.

## Cause

Each thread that read a listener's store kept ten windows of up to 256 KiB, and scratch space for pages. The number of threads followed the cores, and not the heap. No budget counted any of it.

## Fix

- A store's readers share one `ReadAhead`, of about a quarter of a write buffer, which is emptied when the store closes. A read that finds no free window reads one page. Merges keep their own, with windows that follow the heap too.
- A node has at most one thread for stats, and one for lists, for each 8 MiB of its heap.
- `DiskFile`'s native buffer grows only to what its thread reads.

## Tests

`SmallHeapTest.threadsThatScanInTurnAllocateOneReadAheadBetweenThem` and `threadsThatScanAtOnceEachGetEveryRow`.

## Cost

Pinned reads and scans take a lock for each page that the pool lacks. With a heap of 64 MiB, walks read 64 KiB at a time, and not 256. A heap under 512 MiB gets fewer threads on a large machine.
