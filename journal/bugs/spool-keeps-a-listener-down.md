# A listener whose spool has filled its disk never comes back

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** tracing a chance failure of `SmallDiskTest`

## How it showed

A listener with a store of 10 MB and 9 MB free fell behind the voters' logs. It would have fitted once it had dropped its store. But it first spooled the log until the disk was full.
It then reopened its folder every 2.5 s, and failed within 10 ms each time. That happened in six runs of six.

## Cause

The spool was cut only after a manifest that did not fit, or after 30 s with no transfer. Each opening failed before either.

## Fix

A listener that opens its folder on a full disk already gave up its download. It now gives up its spool too, but for the last file. A log that leads on from the store, or from an unfinished conversion, is kept.

Cutting the spool whenever the disk is short was rejected without being built. Under steady writes the log's base could then outrun every checkpoint.

## The chance failure

`aListenerWithNoRoomForASecondCopyDropsItsStoreAndComesBack` failed once in a full run, which kept no logs. It left 15 MB free, so a second copy of 10 MB can in fact fit.
With 16 MB free, one run in three came back without dropping its store, which is right, and which the test would have failed. That is the likely cause.

- The first guess was a late flush during the test's fixed sleeps. But the listener's folder was the same to the byte in 20 runs.
- Two diagnostic runs seemed to show a hang. Their voters never missed the listener, so it had not stayed stopped. The shell that started them had ended just then, and the kernel continues the stopped members of an orphaned process group.

## Tests

`CopyWithoutRoomTest.aSpoolThatHasFilledTheDiskIsGivenUp` fails without the fix. The test in `SmallDiskTest` now leaves 9 MB, so that the store must go. A second one keeps the 15 MB, and demands only that the listener comes back.
Every acceptance test that fails now prints the ends of its nodes' logs.

## Cost

The listener still fails once, and is away for about 2 s more. It then needs a newer checkpoint.

## Independent model-run review

A reading of the fix found no fault. Without it, both `aSpoolThatHasFilledTheDiskIsGivenUp` and the test with 9 MB fail.
The change to `SmallDiskTest` is accepted. The old test demanded a drop where a second copy can fit. The two new ones keep its time limit and its check of the data, and one demands the drop on a tighter disk.
