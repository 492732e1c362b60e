# Gauges and alerts miss four failures

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of the manual's steps
- **Cases:** user/archive-lag-reads-low-while-far-behind, user/crash-looping-mirror-raises-no-alert, user/incomplete-period-raises-no-alert, user/dead-second-archiver-raises-no-alert

## How it showed

No alert fired for a mirror that exits at every start, for one dead archiver of two, or for periods that closed incomplete before the first scrape. With a slow clock, the archive's lag read 12 s when it was 59.

## Cause

The rules go by absence over all targets, and by increases. `Archiver.read` mixes its own clock with the log's.

## Fix

None has been tried. Alert on progress and on `up`, and time the lag by one clock.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
