# `UpgradeRefusalTest` races its own deadline

- **Kind:** other
- **State:** fixed
- **Found by:** a full run of the tests
- **Cases:** none

## How it showed

Once, the refused `upgrade` ended with `OutcomeUnknown` in place of `Unavailable`.

## Cause

By the code, the test was wrong. Its client retried until a deadline, and the leader now holds each try until it has confirmed that it leads. When the deadline falls
during a try, the outcome is indeed unknown to the client.

## Fix

The test makes single tries for the same five seconds, over a socket of its own. Each must be refused, and the leader must name the voter.
A first fix used `withoutRetries()`, which applies only to reads, and so left the race.

## Tests

The test itself.

## Cost

None.
