# One token takes every connection, and keeps them when it is revoked

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of access rules and tenants
- **Cases:** security/one-token-takes-every-connection

## How it showed

A read-only tenant wrote `Bearer` in many spellings, and took all 1,733 client slots of a small node. Others were refused on every port, even after its revocation.

## Cause

Each port named callers in its own way: by a hash of the raw header, by the access key, or by the certificate's subject. Each spelling was a credential with one connection, so none had any to spare.
A request that was refused after its key had been checked was also charged to the strangers' pool.

## Fix

`Rights.keyId` is now a caller's only name, and the native port uses the same id. `Exchange.grant` moves the request to that caller's accounts, so a front end cannot choose a name.
When clients have all their slots, connections that were admitted under a revoked key count as strangers again. A valid request on one admits it anew.
A client's undecoded input may use the pool for requests, so strangers that fill their own pool cannot have it closed.

Closing a revoked key's HTTP connections was rejected, because a proxy shares them among tenants. A timer on each connection was rejected, because the answer matters only when the table is full.

## Cost

A credential's ports and adopted keys now share one turn at a listener, where each had its own.

## Tests

`HttpBudgetTest.aTokenIsOneCallerHoweverItIsSpelt` and `revokedKeysKeepNoPlacesButTheirConnectionsMayServeOthers`.
