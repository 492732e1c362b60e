# Three places drop a failure of the store

- **Kind:** other
- **State:** fixed
- **Found by:** a model-run reading of 0.4.0
- **Cases:** none

## How it showed

Only by reading. A store that was found damaged could be opened again, and serve until the damage was met once more.

## Cause

- `Node.live` looked for a failure before its drain, and never after.
- `JitWarmUp.giveUp` only logged every failure, though the warm-up reads the real store.
- `RocksStore.requestFlush` replaced the result of the last flush or discard, whether or not anybody had seen it.

## Fix

`Node.live` looks after the drain, and `ReplicaHost` condemns a damaged store once all its users have closed. The warm-up passes on a `StoreException`. `RocksStore` keeps the results of all its requests, and `write` and `flush` throw a failure among them.

The third did less harm than it seemed: in the test, RocksDB itself refused the next write after a failed range delete.

## Cost

A follower whose store fails in the warm-up reopens its folder at once.

## Tests

`ReplicaHostTest`, `WriteThreadsTest.theWarmUpKeepsItsOwnFailuresButNotTheStores` and `RocksStoreTest.aFailedDiscardIsNotHiddenByALaterFlush`. The first two hand the failure in, and no test fails a real read during a drain.
