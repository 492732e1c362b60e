# The Java client ignores its zone, and takes a distant node for silent

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of the clients
- **Cases:** client/client-ignores-its-zone, testing/cases/clients/distant-client-leaves-snapshots-open

## How it showed

- `builder.zone` had no effect. The other zone's listeners answered 323 and 489 of 1,000 stats.
- With a round trip of 90 ms, each new client left about three pins on a voter for their lease.

## Cause

- `DiscoveryReplies.directory` never sets `NodeAddress.zone`.
- `Remote.poll` calls a node silent after 50 ms, `OpenPin` is then hedged, and `Call.finish` drops the second answer.

## Fix

- Directories carry each listener's zone. The periodic swap of listeners drops one of the client's zone only if another is on offer.
- A node is silent after 50 ms more than its quickest round trip. A pin that arrives for a finished call is closed.

## Cost

A distant node that has stopped is noticed one round trip later, and at most 300 ms later.

## Tests

`DiscoveryTest` and `FailedNodesTest`

## What remains

A second pin that arrives after its call's deadline, or after the client has closed, lasts for its lease.
