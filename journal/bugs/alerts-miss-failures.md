# Gauges and alerts miss four failures

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the manual's steps
- **Cases:** user/archive-lag-reads-low-while-far-behind, user/crash-looping-mirror-raises-no-alert, user/incomplete-period-raises-no-alert, user/dead-second-archiver-raises-no-alert

## How it showed

No alert fired for a mirror that exits at every start, for one dead archiver of two, or for periods that closed incomplete before the first scrape. With a slow clock, the archive's lag read 12 s when it was 59.

## Cause

The rules went by absence over all targets, and by increases. `Archiver.read` mixed its own clock with the log's.

## Fix

- `QuarryLedgerviewNotFollowing` stays true through scrapes that no mirror answers. The rules for a node or an archiver that is down, not
  ready or behind had the same flaw, and look at a window too.
- Each archiver and mirror has a rule on its own `up`.
- The mirror reads the end of the newest incomplete period from the database, as a gauge.
- `Lag` remembers when each of the nodes' indexes was seen, by the monotonic clock. The manifest keeps the figure across a restart, by the
  archiver's own wall clock. A view's lag had the same mistake, and `Backlog` bounds it in the same way.

## Tests

`deploy/prometheus/alerts-test.yml` under `promtool`, `ArchiverTest.aSlowClockHidesNoLag`, `ViewLagTest`, and `BillingTest` for the gauge.

## Cost

A mirror makes one more read of its database every 10 s. While an archiver catches up after a stop, its lag does not fall until it has reached
the index that it first saw.

## A mirror that starts behind

If the database's clock was behind the log's time, such a mirror still counted its lag from its own start. It now dates its first entry no later than the time that it had stored, and shifts later entries alike until it has caught up.
Meanwhile the lag can read too high, by as long as the log was idle after the mirror stopped. `ViewLagTest.norDoesItForAMirrorThatStartsBehind` shows it.
