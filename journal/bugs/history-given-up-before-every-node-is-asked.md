# Bills and archives get holes though a node has the entries

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of billing, of the archive, and of cut links to the tools
- **Cases:** ledger/billing-gap-while-log-has-entries, ledger/adopt-leaves-new-cluster-unbilled, operator/archiver-records-gap-while-listener-restarts, operator/archiver-records-gap-though-ready-listener-has-entries, clients/stream-says-compacted-though-other-listener-has-it, leads/verify-cannot-sum-old-clusters-last-period, tools/archiver-on-slow-link-records-gap

## How it showed

A mirror, an archiver or `watch` that was behind a replaced listener's log gave up entries that another node had. On a link of 250 KB/s the archiver recorded a gap while a voter was sending it the entries. After `adopt`, the new cluster's first periods closed as incomplete.

## Cause

`ChangeStream.fetch`, `MeterMirror.onCompacted` and `ViewMirror.drive` count refusals, not nodes. `ClusterSource.askEveryNode` asks only the nodes that serve clients, and takes its own 3 s limit for silence. A lost meter never asks the log or the archive.

## Fix

None has been tried. Ask every node in one place in the client, with a bounded wait for silent ones, and fill a gap when a node returns.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
