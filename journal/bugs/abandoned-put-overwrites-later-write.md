# An abandoned HTTP put overwrites a later write

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** clients/abandoned-put-overwrites-later-write

## How it showed

A put lay in the socket of a paused node. It replaced a write that was acknowledged 8 s after its caller had hung up.

## Cause

`Forwarder.handle` starts the write's 5 s when the node reads it.

## Fix

None has been tried. Refusing writes after a stall is not enough, since a proxy can hold a request as long. It needs a deadline from the caller.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
