# Ending late calls starved the client, and blocked callbacks postponed deadlines

Fixed in 0.7.0. Found by independent model-run testing of the limits, and of the clients.

## How it showed

- After a surge of 12 s, sixteen clients in one JVM got 5% of their calls done for 40 s, beside idle voters. The JVM had over 200 helper threads.
- One callback that blocked, on 300 calls, made a later call with a timeout of 2 s end after 32 s.

## Causes

1. Withdrawing a late call searched the inbox, so ending a backlog took quadratic time.
2. `Deliveries` added a thread every 100 ms while its queue was old. That was too many for a queue that was only busy, and too few for one whose callbacks blocked.
3. The router sent a queued call whose time was up, or whose caller had been given an outcome.

## Fixes

1. A call is claimed by one compare-and-set, by the loop or by whoever ends it. The loop skips claimed calls, and the watchdog removes them while the loop is blocked.
2. The invariant: a thread is added only while every present one is blocked in a callback. A thread counts as blocked if it is not runnable, is in the JDK's native I/O, or has been in one callback for 100 ms. Each new thread is watched for 20 ms, so a run of blocking callbacks gets its threads at once, up to 1,000.
3. `Router.trySend` ends such a call. A write that was never sent then gets `UNAVAILABLE`, where it often had an unknown outcome.

| Option for the threads | Why not |
|---|---|
| Double them in each period | It makes the first bug worse. |
| Judge by a thread's processor time | A starved thread has none either. |
| Count any native frame as blocked | A busy thread is often preempted in `unpark`, or while it fills in a stack trace. |
| Complete futures without their callbacks | `CompletableFuture` has no such call, and the later call's own callback must run. |

**Cost.** One compare-and-set, one comparison and one volatile read for each call.

**Tests.** `DeliveriesTest`, `EndedCallsTest` and `StuckClientTest`. No test times the withdrawal.
