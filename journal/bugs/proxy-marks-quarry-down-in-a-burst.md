# A burst of connections takes Quarry out of the proxy's service

- **Kind:** outage
- **State:** fixed
- **Found by:** `ProxyTest.manyConnectionsTakeNoListenerOutOfService`, on a busy machine
- **Cases:** none

## How it showed

1,024 connections reached a new proxy with one thread. It marked a sound Quarry down with `Layer6 timeout`, and had no server for data or writes until later checks passed.

## Cause

The check of Quarry had 2 s for a TLS handshake, which can wait behind those of callers, [as the listeners' checks did](proxy-marks-every-listener-down.md). In a new proxy, one failed check is enough.

## Fix

The check has 10 s. A check without a handshake was rejected, since it would never notice a hung server.

## Cost

By the settings, a dead server of Quarry's is noticed within 12 s, not 6 s, and a hung one within 42 s, not 12 s. Meanwhile a request that cannot connect is tried on another.

## Tests

`ProxiedListingsTest.aSlowHandshakeDoesNotTakeTheStoreOutOfService`.

## Independent model-run review

The test fails with the earlier settings. The times under Cost were not measured. They also apply to the first pages that [a full share](tenants-share-pools-and-queues.md) sends to Quarry.
