# A write session of one history was used in the next

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the core
- **Cases:** old-listener-shares-session-in-new-history, resumed-client-shares-session-in-new-history

## How it showed

After the voters were created again, a write got another client's receipt, and was never stored. It took a listener that was left running and a JSON write that named the new history, or a Java client that resumed a token of it.

## Cause

Sessions are numbered from 1 in each history. The guard judged only the history that the request named, and a caller could name the new one while the client kept its old session.

## Fix

`WriteSession` learns its history when it opens, names it in every write, and refuses a write that names another. A session from before the history had an id is replaced at the first write that names one.
`Forwarder` passes on no request that names another history than the node's. The node's own guard answers it: 503 if the node is the one that is behind.

The first form opened the session in whatever history answered. Independent model-run testing of it gave a client one write while the wrong voters ran, after which it refused every write for good.
Now the opening names the history that the waiting write names.

Mixing the history into session ids would protect older clients too, but the ids have no room for enough of it.

## Tests

`WriteRoutingTest.aWriteThatMetAnotherHistoryDoesNotTieTheClientToIt`, `WriteRoutingTest.aSessionIsUsedOnlyInTheHistoryThatOpenedIt` and `ForwarderTest.aWriteThatNamesAnotherHistoryIsNotForwarded`.

## Cost

Each client opens one more session after `upgrade`.
