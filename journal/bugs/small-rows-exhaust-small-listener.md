# Many small rows exhausted a 64 MiB listener's heap

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of the listener store
- **Cases:** lstore/merge-exhausts-smallest-listener-heap

## How it showed

A listener with the smallest documented heap exited with `OutOfMemoryError` while it followed 2.5 million puts of empty objects. Nobody was reading.

## Cause

Runs and write buffers were bounded by bytes, and their indexes grow by rows: a run's hashes took up to 32 MiB, and a buffer's tables more than its rows.

## Fix

`StoreLimits.runRows` and `bufferKeys` bound both in proportion to the buffer's size, and so to the heap. Conversions end their runs by the same rule.

## Tests

`SmallHeapTest.tinyRowsEndARunByTheirNumber` and `tinyRowsFillABufferByTheirNumber`.

## Cost

Rows of under 128 bytes are flushed more often, and a small listener keeps them in more files.
