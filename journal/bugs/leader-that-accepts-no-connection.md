# A leader that accepts no new connection stops writes

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of consensus
- **Cases:** consensus/leader-that-accepts-no-connection-stops-writes

## How it showed

The leader's firewall dropped new connections and kept open ones. `put` failed, and JSON puts got 503 at three of four sound voters, until the leader was killed.

## Cause

`Leader.hasLostQuorum` and `LatencyMonitor` judge only open links, but a client or a `Forwarder` needs a connection of its own.

## Rejected

Handing over whenever dials fail would pass the lead round for ever if every voter had that firewall.
