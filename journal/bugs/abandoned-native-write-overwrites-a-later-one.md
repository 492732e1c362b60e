# An ended command's put overwrote a later write

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the manual's caveats
- **Cases:** `leads/put-of-an-ended-command-overwrites-a-later-write`

## How it showed

The network held the request of a `put`, which exited with "outcome unknown". Twenty seconds later another put was acknowledged. The first then arrived, and overwrote it.

## Cause

Only forwarded HTTP writes carried a `decide_by`.

## Fix

Every write of the Java client carries one, from its call's deadline. The reply that opens the session brings the first reading of the leader's clock.

The HTTP ports' bound of 3.5 s was rejected, since a call with a long timeout must outlast a slow failover. A timeout under 5 s counts as 5 s, because the margin for the clocks would leave it no time at all.

## Cost

A write cannot begin in the last tenth of its timeout, or in the second before that. Each write and reply grows by about 20 bytes. The first attempt at a new leader is refused, which costs a failover one more round trip.

## Tests

`QuarryClientTest.aWriteNamesATimeAfterWhichTheLeaderMustRefuseIt`. `DecideByTest` has the leader's side.
