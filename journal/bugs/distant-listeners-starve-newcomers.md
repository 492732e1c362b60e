# Listeners that are always a little behind never feed a newcomer

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of copies, by reading [the change that pauses them](../a-copy-keeps-its-gains.md). No release had it.

## How it showed

In the simulator, six empty listeners started beside eight distant ones that served and held every follower's places. The six took 146 s to serve, against 13 s beside nearer ones.
On real processes with round trips of 220 ms and a `maxLagMs` of 800, a newcomer left five such parents in 16 s, until a voter took it.

## Cause

A listener paused its copies, and its feeds to nodes that had yet to serve, whenever it was between a quarter of `maxLagMs` and three times that behind.
That took for granted that it would soon be either current or far behind. One that is distant or steadily loaded stays in between, and so paused for ever.

## Fix

`Slip` ends a pause after the time that a stalled listener takes to cross that range. So that such a listener still protects its service, it pauses once more when it passes three quarters of its limit.

## Tests

`DistantListenerTest` and `SlipTest`.

## Cost

A listener that is still behind after a pause of 5.5 s sends again, where it used to wait until it was current.
