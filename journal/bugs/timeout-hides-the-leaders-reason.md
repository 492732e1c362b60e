# A timeout hides the leader's reason

- **Kind:** other
- **State:** open
- **Found by:** independent model-run testing of `upgrade`'s refusal
- **Cases:** none

## How it showed

One old listener ran, another had just stopped, and a proxy added 20 ms to each round trip to the leader. `upgrade` ran out of time 17 times.
In 3 of them it named no node, and said `the request reached the leader too late, or after another operator's`. Without the proxy, all 44 runs named both listeners. The level was never raised.

## Cause

The leader now [answers that it is busy](upgrade-names-only-some-old-nodes.md#fix) while it awaits a listener, so the client asks until its timeout.
Each try first fetches a pass, which comes in a refusal. `Dispatcher` reports the last refusal, even if it is that one. By reading, any operator's request that the leader is too busy for can end so.

## What remains

No fix was tried. The client could keep the earlier reason when it gets a new pass. Run the command again, or read `status`.

`WriteRoutingTest.anAdminChangeThatRunsOutOfTimeAfterANewPassStillGivesTheLeadersReason` is expected to fail.
