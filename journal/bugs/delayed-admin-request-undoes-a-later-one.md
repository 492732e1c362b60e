# An operator's request that the network delayed undoes a later one

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** independent model-run testing of the core
- **Cases:** core7/delayed-rotation-retires-the-new-secret, core7/delayed-voter-remove-takes-effect-twice

## How it showed

One connection from a command to the leader was delayed for about 10 s. `credentials rotate` was run again and succeeded. Then the first request arrived and retired the new secret,
so every token and S3 key was refused. In the other case, `voter remove` succeeded on a second connection, `voter add` brought the voter back, and the first request removed it again.

## Cause

An `Admin` request had no deadline and no precondition. The leader carried it out whenever it arrived.

## Fix

`AdminFence` stands before every `Admin` request, of whatever kind. The leader refuses one that carries no valid pass, and the refusal brings a pass. A pass ends when the leader takes up
any operator's request, when its term ends, and after 5 s. The client library sends a refused request again only while its caller waits, so an abandoned one stays refused.
JSON requests are forwarded through that library. The pass travels in `decide_by`, which 0.2.0 accepts and ignores for `Admin`, and 0.1.0 ignores, so no format level is needed.

A deadline alone would not do: `voter add` may rightly wait for hours, and its first request would be valid for as long. A pass covers one attempt, and not the wait.

The leader also takes some time over a change of voters. `ControlRequests` now holds off the opposite change of that voter meanwhile, which could otherwise be answered as having nothing to do. That part comes from reading the code, and has no test.

## Tests

`DelayedAdminTest.aRequestThatArrivesAfterALaterOneIsRefused`, `AdminFenceTest` and `WriteRoutingTest.adminChangeCarriesTheLeadersPassAndIsNotHeldOnceItIsLost`.

## Cost

One more round trip for each operator's request. Requests that are made together go one round trip apart.

## What remains

- Commands, clients and forwarding nodes of 0.2.0 or before carry no pass, and a leader of those releases asks for none. Refusing such requests would stop the tools in a rolling upgrade.
  `DelayedAdminTest.aDelayedRequestOfAnOlderClientIsRefused` is expected to fail.
- No node can tell a JSON request that was held on its way to it from a new one, unless it has `x-quarry-deadline`.
  `DelayedAdminTest.aJsonRequestWithNoDeadlineThatWasHeldOnTheWayIsRefused` is expected to fail.
- A node goes on forwarding a JSON request for its 5 s though the caller has closed, and fetches a new pass for it. So it can undo one that the caller sends sooner than that.
- A delayed request can still take effect just before the next one, within its 5 s. By the code, if that falls between the look and the request of a second `credentials rotate --overlap`,
  two secrets are logged, and the old keys lose their overlap. The new keys work.
