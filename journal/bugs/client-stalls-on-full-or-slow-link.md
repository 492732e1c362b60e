# The Java client stalls when it is full, or its link is

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of clients and of full links
- **Cases:** clients/full-client-stops-retrying-after-handover, links/full-link-jams-java-client, links/full-link-to-leader-exhausts-listener

## How it showed

A client with 65,536 writes in flight retried none after a handover. Behind a full link, a client failed for 90 s after its load had stopped, and a forwarding listener ran out of direct memory.

## Cause

Retries queued behind new writes, which waited for room in the write session, which only those retries could make.
`NettyConnection` never looked at writability, so the bytes of calls that had ended stayed queued.

## Fix

`Router` has a queue for writes that have their ids, and empties it first.

It also keeps calls while their connection is full, so a call that ends there is never encoded. A connection holds about 1 MiB and one request beyond the socket's buffer.
A full connection is pinged even when it owes no reply. Otherwise one that was cut would stay full and open for good.

Independent model-run testing of this showed that writes then took all the room of a connection that reads shared. They now take turns.

## Tests

`WriteRoutingTest.readsAndWritesTakeTurnsOnAFullConnection`.
`FullLinkTest`, and in `WriteRoutingTest`: `retriesPassTheWritesThatWaitForRoomInTheSession`, `aWriteThatEndsWhileItsConnectionIsFullIsNeverSent` and `aFullConnectionThatStaysSilentIsClosedThoughItOwesNothing`.

## Cost

A call that finds its connection full waits for the next poll, up to 2 ms, even if room comes sooner.

## What remains

Writes leave in order. So while more are made than the link carries, many leave too late for their answers, and end as unknown.
