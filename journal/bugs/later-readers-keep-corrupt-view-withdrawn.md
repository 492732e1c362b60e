# Later readers keep a corrupt view withdrawn

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of billing and Ledgerview
- **Cases:** clients7/later-readers-keep-corrupt-view-withdrawn

## How it showed

While two readers' transactions of 25 s overlapped, a view with a corrupt page was never rebuilt. `status` named only the page. No release truncates.

## Cause

`TRUNCATE` gave up at the writer's `lock_timeout` of 10 s. The readers that had queued behind it got in, and outlasted the next try.

## Fix

It keeps its place in the queue without limit, and `status` says what it waits for. No way was found to do without the lock: a reader holds both the table and the SQL view.
The wait for [older snapshots](standby-reader-sees-truncated-view.md) is gone, so transactions that have not read the view hold nothing up.

## Tests

`CorruptPagesTest.theTruncationKeepsItsPlaceBehindALongReaderAndSaysSo`.

## Cost

New readers of the withdrawn view wait for as long as the longest transaction that has read it.
