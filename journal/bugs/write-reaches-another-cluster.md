# A write that was meant for one cluster takes effect in another

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of earlier leads
- **Cases:** leads/put-goes-to-another-cluster-at-a-reused-seed, leads/versions-repeat-in-a-cluster-made-again

## How it showed

- Without TLS, and with another cluster at the first seed, 23 of 24 acknowledged puts went there.
- After an export, `--create` and an import, a stale `ifVersion` overwrote a later object.

## Cause

- The first greeting wins in `ClusterIdentity`.
- `VersionGaps.gap` is 0 for a new log, so its versions repeat the old cluster's.
