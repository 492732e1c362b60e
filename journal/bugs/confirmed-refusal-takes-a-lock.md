# Confirming a refusal can take a lock that nobody then holds

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** testing/cases/retries/contended-lock-is-orphaned-in-an-upgrade

## How it showed

Eight callers contended for a key with `If-None-Match: *`, through a node of 0.5.0, while the leader ran 0.4.0. No fault occurred, and no id was repeated.
Within 40 calls, one got 504 on all three attempts, though its put had happened. Nobody took the lock again. Through a node of 0.4.0, 6,937 calls left no such lock.

## Cause

Since `e7e6b95c`, `S3Call.write` sends a refused write again, so that the old leader remembers the refusal. If the lock was freed in between, that write succeeds, and the port answered 504, since the success might have been a forked worker's.

## Fix

The node finds out whose success it is. A leader of 0.4.0 puts an answer into the write session only if it decided that very write, and looks there first.
So after a confirming attempt succeeds, the client library sends it once more under the same write id, as tentative. Its own success comes back plain, and the caller gets 200. Another's is marked as repeated, and gives 504.

| Rejected | Why |
|---|---|
| Confirming with a batch of two puts whose conditions cannot both hold | Tried. A batch may name a key only once, so the caller got 400 in place of 412 |
| One put with an impossible version | For a free lock the leader would remember 404, and give that to a retry |
| One put with an impossible `if_deletes`, which always gives 412 | A node of 0.4.0 would repeat that refusal with an index at which the lock was free |

## Cost

One more round trip, only under a leader of 0.4.0, when a condition fails and then holds.

## Tests

Two tests of confirming attempts in `WriteRoutingTest`. `S3ConditionsTest.aRefusalThatAnOldLeaderForgetsIsDecidedAgain` had required the 504, and now requires it only for another call's success.
The case made 7,907 calls and left no such lock. `testing/cases/records/refused-put-takes-effect-in-an-upgrade` still passes.
