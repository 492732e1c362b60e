# A leader that accepts no new connection stops writes

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of consensus
- **Cases:** consensus/leader-that-accepts-no-connection-stops-writes

## How it showed

The leader's firewall dropped new connections and kept open ones. `put` failed, and JSON puts got 503 at three of four sound voters, until the leader was killed.

## Cause

`Leader.hasLostQuorum` and `LatencyMonitor` judge only open links, but a client or a `Forwarder` needs a connection of its own.

## Fix

`TrialDials` greets each other voter on a new connection every 3 s. After three failures in a row, during which that voter was heard on its open links, the dialler says so in its pongs.
`LatencyMonitor` charges one second to a voter that most of the others name, whether it leads or might. The rule for slow leaders does the rest, so the lead stays if all have the firewall.
Handovers for a clock or for space pass over such a voter too.

## Tests

`UndialableVotersTest`. The simulator has no dials, so the test gives their outcomes.

## Cost

One handshake every 3 s from each voter to each other, and an optional field in `Pong`. New callers still cannot write for about 20 s. A firewall that shuts out only clients goes unnoticed.

## Rejected

Handing over whenever dials fail would pass the lead round for ever if every voter had that firewall.
