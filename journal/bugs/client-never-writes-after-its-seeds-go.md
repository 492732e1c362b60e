# A client with TLS never wrote if all its seeds had gone

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** a model-run reading of the comparison of seeds
- **Cases:** none

## How it showed

In a model, a client had a directory but no reply that named a history. It idled for 30 s, and both seeds stopped. Its write failed, though it knew the leader. No release has this fault.

## Cause

[The comparison of histories](old-cluster-among-the-seeds.md) waited for a seed's greeting, and greetings are forgotten with idle connections.

## Fix

A client that has a directory has met a seed, so it waits for the others only as long as if that seed were still there. Two live histories are refused as before.

## Test

`SeedComparisonTest.aClientWithTlsWritesThoughEverySeedWentBeforeItsFirstWrite`.
