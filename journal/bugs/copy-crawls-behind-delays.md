# A voter's checkpoint crawled behind delays that come and go

- **Kind:** crash or hang
- **State:** narrowed
- **Found by:** a model-run review of fault tests whose limits were set after their results
- **Cases:** none

## How it showed

A listener of two billion keys needs 48 MB/s to fill in an hour. In a model of a 125 MB/s link, delays of 12 ms at half of all looks held the copy to 19 MB/s, which is two and a half hours.

## Cause

`BackgroundSendRate` took a delay that ends during its pause for its own queue. A delay that comes and goes at random often does.

## Fix

The pause lasts one more look. A queue stays away while nothing is sent, and noise is often back, and is then allowed for. Over 20 seeds the model's mean rose from 19 to 72 MB/s, and its worst from 4 to 60.
It has not been measured on real links.

A receiver also leaves a source that crawls, once, if another offers. `Crawl` requires that the rest would take ten times as long as the copy has run, and longer than a whole copy at 4 MiB/s.

## Tests

`SlowSourcesTest.aReceiverLeavesASourceThatCrawls`.

`BackgroundSendRateTest.busyProcessorsLetAListenerFillInTime`, with `HALF_OF_ALL_LOOKS`.

## Cost

On a quiet link a copy is 4% slower in the model. Under that noise its mean queue is 2.6 ms, up from 0.6.

A receiver whose own link crawls starts again once for nothing, perhaps at a follower.

## What remains

If replication fills the link, or delays stay above 50 ms, at the second source too, a copy still gets about 0.5 MiB/s. That is meant: a floor would slow every commit on a link that really is full.
`BackgroundSendRateTest.longDelaysOnAnIdleLinkLetAListenerFillInTime` is expected to fail.
