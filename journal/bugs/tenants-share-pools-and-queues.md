# One tenant can fill pools and queues that all share

- **Kind:** security
- **State:** narrowed
- **Found by:** a model-run reading of the HTTP ports and the proxy
- **Cases:** none

## How it showed

These come from reading, and were not run.

- A credential with many connections gets many shares of a pool of memory.
- A flood of discovery or status requests can fill the queue that administrative requests use.
- Through the proxy, 64 unread pages for each listener delay other tenants' listings.

## Cause

A pool is shared out by connection. Neither `ControlRequests`' queue nor the proxy's places for listings are shared out by credential.

## Fix

- A pool counts what each credential has drawn. One that holds over a sixteenth can fill the pool only to 14/16, so another sixteenth is left for the others. Its small requests still rank above its large ones.
- A credential gets no more places in `ControlRequests`' queue than it leaves free.

## Tests

`CredentialShareTest` and `PlacesTest`.

## Cost

A cluster whose callers share one credential can use a sixteenth less of each pool.

## What remains

Long replies wait for room in the order of their connections, so a credential with many can make another's listing wait, or be refused after 2 s. The proxy's places for listings are not shared out by credential.
