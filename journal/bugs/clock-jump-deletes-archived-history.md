# A jump of all clocks deletes the archive's history

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the manual's steps
- **Cases:** user/clock-jump-deletes-archived-history

## How it showed

With every machine's clock a year ahead for five seconds, all before the newest base was deleted, with no line in the log.

## Cause

Retention went by the lesser of the log's time and the archiver's wall clock. One time source moves both.

## Fix

The manifest keeps a third clock, which advances only with the monotonic clock of a running archiver. Each base notes its reading, and must be past
the retention by all three. Deletions are logged.

Two simpler rules were rejected on paper. A limit in memory on how fast the horizon moves is lost at a restart during the jump. Keeping
retention ÷ interval bases fails when a clock flaps, since each jump makes a base due.

An archive without the two fields starts the clock at its own end, so the first start after an upgrade neither deletes more nor keeps everything.
Release 0.2.0 ignores the fields, so the manifest keeps version 1.

## Tests

`ArchiverTest.clocksThatJumpAheadTogetherDeleteNothingEvenAcrossARestart`.

## Cost

Time in which no archiver runs does not count, so files stay that much longer.

## What remains

A machine whose monotonic clock runs fast as well is not noticed.
