# The Java client ignores its zone, and takes a distant node for silent

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of the clients
- **Cases:** client/client-ignores-its-zone, testing/cases/clients/distant-client-leaves-snapshots-open

## How it showed

- `builder.zone` had no effect. The other zone's listeners answered 323 and 489 of 1,000 stats.
- With a round trip of 90 ms, each new client left about three pins on a voter for their lease.

## Cause

- `DiscoveryReplies.directory` never sets `NodeAddress.zone`.
- `Remote.poll` calls a node silent after 50 ms, `OpenPin` is then hedged, and `Call.finish` drops the second answer.
