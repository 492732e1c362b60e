# A client reports another history where there is none

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** clients/shared-stale-session-gets-false-wrong-cluster, leads/status-of-old-listener-spoils-client

## How it showed

Threads that shared a bounded-stale session got `WRONG_CLUSTER` in one read of 1,000 to 200,000, with no fault. And after one `status` of a listener of an
old history, every read of the healthy cluster got it.

## Cause

`Scope` read the session's index twice: once for the request's `min_index`, and again to judge the answer. It also took the index and history of every
reply for the session's, though any node answers a status.

## Fix

A bounded-stale read is judged by its own `min_index`. Replies to status and discovery leave the session alone.

## Tests

`QuarryClientTest.aStaleReadIsNotHeldToWhatAnotherThreadSawAfterItWasMade`, and `theStatusOfANodeOfAnotherHistoryDoesNotMoveTheSession`.

## Cost

None.
