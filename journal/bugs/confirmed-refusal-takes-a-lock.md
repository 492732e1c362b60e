# Confirming a refusal can take a lock that nobody then holds

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** testing/cases/retries/contended-lock-is-orphaned-in-an-upgrade

## How it showed

Eight callers contended for a key with `If-None-Match: *`, through a node of 0.5.0, while the leader ran 0.4.0. No fault occurred, and no id was repeated.
Within 40 calls, one got 504 on all three attempts, though its put had happened. Nobody took the lock again. Through a node of 0.4.0, 6,937 calls left no such lock.

## Cause

Since `e7e6b95c`, `S3Call.write` sends a refused write again, so that the old leader remembers the refusal. If the lock was freed in between, that write succeeds, and `confirmRefusal` answers 504.

## A fix to try

Confirm with a write that cannot succeed, as `OldLeaderWrite.refuse` does, and give the first refusal.

A batch of two puts of the key, whose conditions cannot both hold, was tried. A batch may name a key only once, so the caller got 400 in place of 412,
as `testing/cases/records/refused-put-takes-effect-in-an-upgrade` showed. This bug's own case does not notice that.
One put with an impossible version will not do either: for a free lock the leader would remember 404, and give that to a retry.
