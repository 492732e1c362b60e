# Starting a disk read could block a listener's event loop

- **Kind:** other
- **State:** fixed
- **Found by:** a model-labelled review of the code

## How it showed

In a test, the loop's own thread started reads of pages that were dirty in the cache, which must wait until those pages are written. By its manual, `io_submit` also waits for locks and for a congested device.

## Cause

`AioQueue` did not set `RWF_NOWAIT`.

## Fix

It sets the flag, and gives a read that ends with `EAGAIN`, or that stops short, to a worker.

The same review suspected that Netty skips `prepareToDestroy` at a shutdown with no quiet period, which would leak an AIO context at each reopening. That is wrong for the pinned
version: in the source of 4.2.21, `SingleThreadIoEventLoop.run` calls it again after its loop. `OpenParts` and the client's `IoThread` are therefore unchanged.

## Tests

`AioQueueTest`. `DiskReadsTest` guards the behaviour of Netty.

## Cost

A read that is handed back costs about three times the CPU. On one virtual disk, none of 50,000 random reads was handed back, with either 16 or 128 under way. A disk with a shorter queue has not been tried.

On a file system that refuses the flag, such as tmpfs, every read now goes to a worker, at that cost. Release 0.4.0 went on without the flag there, so a loop could still wait.
