# HTTP/2 lets a caller with no key fill a node

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of access rules and tenants
- **Cases:** security/refused-http2-requests-crash-any-node, security/unread-http2-continues-fill-native-memory

## How it showed

About 28 connections of refused requests, each request with 1,800 empty headers, made a node with 256 MiB exit.
One connection that asked for `100 Continue`, reset each stream and read nothing took 1.4 GiB outside the heap.

## Cause

The accounts were designed for HTTP/1.1, where a connection has one request, and is not read until its response has left. In HTTP/2 a request's memory outlived its charge in four ways. The last two were found by reading, during the fix.

- A stream kept its head after the response had given the charge back.
- An interim reply was not charged, and a reset freed its stream's place.
- Nothing bounded unread window updates.
- A reset gave back a body's charge, though a piece that is queued at the socket keeps the whole body.

## Fix

A request has holders: its exchange, and each response that the socket has yet to take. It counts against its connection until the last has let go, in `Http2Streams.Stream.letGo`.
The stream forgets the exchange when it responds. An interim reply is charged and timed like any other, and a long response head is charged at its length. A reset body stays charged until the socket has passed it.
As a backstop for frames of any kind, a connection is closed once 32 KiB more are queued than its requests have paid for. A URL and its headers have HTTP/1.1's limits of 16 KiB each.

Two other fixes were rejected.

- Charging a refused head until its stream closes lets a few connections fill the strangers' pool, for memory that nothing needs.
- Not reading while the socket is full deadlocks with a client that finishes its writes before it reads. It would also age the writes behind a long listing, and hide their resets.

## Cost

Over HTTP/2, a request with more than 16 KiB of headers now gets 400, as it always did over HTTP/1.1. The script's node still grows by 43 MiB, against 31 MiB in the finder's control. That figure includes the compiler's and the collector's memory.

## Tests

`Http2RefusedHeadTest`, and in `Http2LimitsTest`: `unreadContinuesArePaidForAndHaveAMinute`, `unreadWindowUpdatesDoNotPileUp` and `aHeadMayBeNoLongerThanInHttp1`. [The seeded guards](../bad-input.md) cover the rest.
