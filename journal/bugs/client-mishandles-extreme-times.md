# The client mishandled a creation time of 1970 and a wait of a month

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors

## How it showed

`async().createBucket(name, Instant.EPOCH)` stored the present time. `ChangeStream.next(Duration.ofDays(30))` threw `ArithmeticException`.

## Cause

On the wire a creation time of 0 means now, and a wait is a 32-bit number of milliseconds.

## Fix

That creation time is refused with `IllegalArgumentException`, since no node can be asked to store it. An import, for which 0 means unknown, names no time.
The wait is cut to what the field holds. A node waits for a second at most anyway.

## Tests

`QuarryClientTest.aCreationTimeThatANodeWouldReplaceIsRefused` and `aChangeStreamTakesAWaitOfAnyLength`.

## Cost

A program that passed `Instant.EPOCH` to mean now must leave the time out.
