# A voter's checkpoint crawls when its round trips are long

- **Kind:** crash or hang
- **State:** open
- **Found by:** a model-run review of fault tests whose limits were set after their results
- **Cases:** none

## How it showed

A listener of two billion keys needs 48 MB/s to fill in an hour. In a model of a 125 MB/s link, delays of 12 ms at half of all looks hold the copy to 19 MB/s, which is two and a half hours.
If replication fills the link, or delays pass 50 ms, it gets about 0.5 MiB/s.

## Cause

`BackgroundSendRate` takes a delay that ends during its pause for its own queue. A delay that comes and goes at random often does.

## Fix

None has been tried. A floor would let the copy slow every commit on a link that really is full.

## Tests

`BackgroundSendRateTest.delaysThatComeAndGoAtRandomLetAListenerFillInTime` is expected to fail. The other four kinds of noise meet that limit.
