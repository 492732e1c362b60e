# The Java client stalls when it is full, or its link is

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of clients and of full links
- **Cases:** clients/full-client-stops-retrying-after-handover, links/full-link-jams-java-client, links/full-link-to-leader-exhausts-listener

## How it showed

A client with 65,536 writes in flight retried none after a handover. Behind a full link, a client failed for 90 s after its load had stopped, and a forwarding listener ran out of direct memory.

## Cause

Retries queue behind new writes. `NettyConnection` never looks at writability, so the bytes of calls that have ended stay queued.

## Fix

None has been tried. Send retries first, and keep calls in `Router` while the channel is full.

## Tests

`testing/cases/run-open` runs its cases, and expects them to fail.
