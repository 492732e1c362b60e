# An operator's request that the network delayed undoes a later one

- **Kind:** wrong answer
- **State:** fixed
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

The leader also takes some time over a change of voters. `ControlRequests` now holds off the opposite change of that voter meanwhile, which could otherwise be answered as having nothing to do. That part comes from reading the code.

Two more ways were read from the code, and then shown on real processes:

- A node went on forwarding a JSON request for its 5 s though the caller had closed, and fetched a new pass for it. The client library now asks before each attempt whether the caller's connection has closed.
- A delayed rotation took effect between the look and the request of a second `credentials rotate --overlap`. Two secrets were logged, and the old keys lost their overlap at once.
  Before it looks, the command now makes a request that changes nothing: it adds the storage class `STANDARD`. That ends the earlier pass, and commits after whatever was taken up before it.

That question first read a flag that the connection's thread sets. Independent model-run testing paused the forwarding node for 0.3 s, and the client's thread then ran first, fetched a new pass and undid the next request.
`Forwarder` now asks the kernel for the connection's state. A pass is fetched before that question, so one that is used is older than the close, and the next request ends it.
On real processes, with other requests waiting at the paused node, 23 of 40 requests were undone before this change and none after it.

The passes let [one command shut out another](waiting-command-starves-a-far-operator.md).

## Tests

`DelayedAdminTest.aRequestThatArrivesAfterALaterOneIsRefused`, `AbandonedAdminTest`, `ClosedCallerTest`, `AdminFenceTest` and `WriteRoutingTest.adminChangeCarriesTheLeadersPassAndIsNotHeldOnceItIsLost`.
The first test of the hold on an opposite change looked for a wrong answer, and passed without the hold, since that takes a rare order of two timers. It now checks the refusal itself.

## Cost

One more round trip for each operator's request. Requests that are made together go one round trip apart. Each attempt at a JSON one takes a system call.

## What remains

- Until 0.4.0, commands, clients and nodes of 0.2.0 or before were served without a pass. They are [refused now](../old-releases.md), and
  `DelayedAdminTest.aDelayedRequestOfAnOlderClientIsRefused` passes.
- No node can tell a JSON request that was held on its way to it from a new one, unless it has `x-quarry-deadline`.
  `DelayedAdminTest.aJsonRequestWithNoDeadlineThatWasHeldOnTheWayIsRefused` is expected to fail.
- A node learns that a JSON caller has gone only from its close. If that is lost on the way, or a proxy keeps its own connection open, the node goes on trying for the request's 5 s.

## Why no node can fix the rest

Take two runs. In one, an operator sends `remove`, a proxy holds it, and the operator gives up and sends `add`. Then the proxy connects and delivers `remove`. In the other, the operator sends `add`, and then `remove` through that proxy.
Every node sees the same connections and bytes at the same times. The second `remove` must be carried out, so the first is too.

A lost close is alike. The node sees exactly what it would if one operator still waited while another made a request, and then either order is right.

| Rejected | Why |
|---|---|
| Refusing a request with no deadline or pass | It would work, but every call that follows 0.4.0's manual would fail. These operations are served only on a local cluster without credentials |
| Counting a request's age from its connection's start | A proxy connects late, and a pool connects early |
| Refusing an opposite request for some seconds | A delay has no bound, and a script that adds and then removes would fail |
| Ending a request once another has overtaken it | It covers only the lost close, and fails requests that are made together, such as adding several classes |

## In 0.6.0

The first of those rejected options was built: a JSON request without `x-quarry-deadline` gets 400. `transfer-leader` needs none, since its late arrival costs only time. A caller that has no answer waits for its deadline, which covers a held request and a lost close alike. `aJsonRequestWithNoDeadlineThatWasHeldOnTheWayIsRefused` passes.
