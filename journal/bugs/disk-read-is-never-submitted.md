# A quiet listener leaves a read unanswered

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** reading the output of a model-written case that held
- **Cases:** lstore/deleted-objects-fill-listener-disk, whose last line says `answered 18 of 20 lists`

## How it showed

Each round of the case puts 40,000 objects with bodies of 4 KiB under a new prefix, and deletes them. The listener has `memoryBytes` of 64 MiB and its data on a tmpfs. There is no fault.
After 14 rounds, two of 20 JSON lists of the empty bucket failed, in both runs at `9455ea54` that got that far.
In the run that we timed, the first two lists each got no reply in 20 s, not even a refusal. The rest took 10 ms, and the store had by then shrunk from 170 MiB to 32. The listener logged nothing.

After only two rounds, one list got no reply in 9 s, and in a second run it took 50 ms.

## Cause

`AioQueue` gives a worker each read that the kernel refuses, ends with `EAGAIN` or cuts short. [`RWF_NOWAIT`](aio-submit-blocks-the-loop.md), which is new in 0.4.0, made that an ordinary event.
When the worker's read ends, its caller may add the next one. `reap` submits such reads, but nothing does after a worker's, so it waits for another request on the same loop.
On a file system that refuses the flag, that happens to each loop's first read, which fits the two lists. Deletes matter only because they make a list read the disk more than once.

Our wrong guesses were the machine's load, and a slow walk over deleted keys. Thread dumps showed an idle process.

## Fix

`AioQueue` submits after it reports a worker's read.

## Tests

`AioQueueTest.aReadThatFollowsOneByAWorkerIsStarted`. The case judges only the disk, so it holds whatever the lists do.
