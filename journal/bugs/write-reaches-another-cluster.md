# A write that was meant for one cluster took effect in another

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of earlier leads
- **Cases:** leads/put-goes-to-another-cluster-at-a-reused-seed, leads/versions-repeat-in-a-cluster-made-again

## How it showed

- Without TLS, and with another cluster at the first seed, 23 of 24 acknowledged puts went there.
- After an export, `--create` and an import, a stale `ifVersion` overwrote a later object.

## Cause

- The first greeting won in `ClusterIdentity`.
- `VersionGaps.gap` was 0 for a new log, so its versions repeated the old cluster's.

## Fix

- A client with several seeds, no TLS and no cluster id holds its first calls until each seed has greeted it or failed. `SeedComparison` refuses them if two clusters answer. A call that names its cluster is not held, so [tools that resume](reused-seed-stops-mirror-and-archiver.md) still find their own.
- A new log starts at a random version below 2^32. A stale version then matches a given record about once in four billion tries.

## Rejected

Following the majority of the seeds is a guess: two of three ports are as easily reused as one. Starting versions at a restore's 2^44 would add two more bytes to every record.

At first the leader drew the start itself. That lengthened the simulator's records too, and a story that copies a checkpoint at 200 bytes a second ran out of time. The node now draws it, so simulated logs still count from one.

## Cost

Such a client connects once to every seed. A paused seed delays its first call by 100 ms, or by a second if at most half the seeds answer, and never by more than a quarter of the timeout.
A version takes five bytes from a cluster's first write on. It used to reach that after 268 million writes, or after pauses before elections that add up to two minutes.

## What remains

Nothing for [seeds that name their history](../named-histories.md): `NamedHistoryTest.nothingIsSentToAnotherClusterWhileTheOnlyTrueSeedIsPaused`. A mirror's first start, and `ledgerview adopt`, now need a name or a majority of the seeds.
With bare seeds, nothing shows another cluster that is at every seed that answers. That is [an assumption](../bare-seeds.md#what-no-program-can-see).
