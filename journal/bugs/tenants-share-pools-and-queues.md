# One tenant can fill pools and queues that all share

- **Kind:** security
- **State:** open
- **Found by:** a model-run reading of the HTTP ports and the proxy
- **Cases:** none

## How it showed

These come from reading, and were not run.

- A credential with many connections gets many shares of a pool of memory.
- A flood of discovery or status requests can fill the queue that administrative requests use.
- Through the proxy, 64 unread pages for each listener delay other tenants' listings.

## Cause

A pool is shared out by connection. Neither `ControlRequests`' queue nor the proxy's places for listings are shared out by credential.
