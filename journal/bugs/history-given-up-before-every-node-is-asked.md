# Readers gave up history that a node still had

- **Kind:** lost data
- **State:** narrowed
- **Found by:** independent model-run testing of billing and of clients
- **Cases:** ledger/billing-gap-while-log-has-entries, clients/stream-says-compacted-though-other-listener-has-it

## How it showed

A mirror or `watch` that was behind a replaced listener's log gave up entries that every voter had. So did [the archiver](archiver-records-gap-that-a-node-could-fill.md).
A listener dropped its log for a checkpoint though the leader could have continued it.

## Cause

`ChangeStream`, `MeterMirror`, `ViewMirror` and `ParentSearch` each counted refusals, not nodes. Clients knew only the listeners that are offered for reads.

## Fix

A node's `CURSOR_COMPACTED` names every node, and listeners that have lately gone missing. The client's `LogSearch` asks each, and reports that code only when all have
said it, or have been out of service for the whole wait. A node that is busy, slow or too small is never passed over. The counting loops are gone.
A fixed wait of 15 s was rejected: a command with the default timeout would never have got an answer while one node was dead.

`ParentSearch` drops a log only after a round of last resort, which asks every voter. [Billing gaps are filled later](billing-gap-is-never-filled.md).

Each voter stores the listeners that it knows, and names them for 10 minutes after its next start. In 0.4.0, a restart of all nodes forgot a listener that was away.

## Tests

`LogSearchTest`, `MissingListenersTest`, `ReturningListenerTest.aVoterThatRestartsWhileItIsAwayStillSendsReadersToIt`, `OperationsTest.aNodeThatLacksChangesNamesEveryNodeEvenAListenerThatIsAway`, and `CatchUpTest.aListenerKeepsItsLogIfOnlyTheLeaderCanContinueIt`.

## Cost

A cursor that is really gone costs a request to every node. While a node is down, and for 10 minutes after a listener is retired, it also costs a wait of 5 to 15 s.
A voter rewrites a small file when its listeners change. A node that needs a checkpoint begins about 0.2 s later, and the leader may feed a listener's backlog.

## What remains

Nodes of 0.2.0 name no others, so the client then asks only the voters and the listeners that are offered. A reader waits at most 15 s for a node, since a dead one cannot be told from a retired one. The archiver and the meter ask again later.
`ParentSearch` asks only some of the listeners, and does not wait for a node to restart. A JSON caller hears from one node, and must try the others itself.

No wait is long enough. Until a node returns, a reader sees exactly what it would see if the node were gone for good. If it ever gives up, the node may return a moment later. If it never does, the other nodes trim entries that it could have had.
So the archive must report the gap, and fill it if the node returns.

`LogSearchTest.soIsOneThatIsAwayForHalfOfTheCallsTimeout` shows a reader that stops waiting, and is expected to fail.
