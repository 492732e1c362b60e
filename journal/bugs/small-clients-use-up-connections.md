# In an overload, small clients used up the nodes' connections

- **Kind:** crash or hang
- **State:** fixed; the first run was not repeated at full size
- **Found by:** a model-run benchmark of 50,000 clients
- **Cases:** testing/cases/clients/small-clients-dial-every-stalling-listener

## How it showed

[50,000 clients](../twenty-listeners-at-the-release.md#50000-at-once) overloaded twenty listeners, and then dialled more listeners and the voters until all were full.

## Cause

A listener that answered a ping 50 ms late counted as stopped, every time, so its clients dialled another. They kept each connection for 30 s. Waiting reads also started a search, which asked
every voter and a random listener every 10 ms. A full node was dialled four times a second, and refused only after the handshake.

## Fix

**A node that answers late has not failed, and a connection that trouble opened is soon given back.**

- `Lateness` excuses twice the silence that a node has lately ended with an answer. Quick replies take that back.
- For 30 s after a silence, `SpareConnections` closes connections beyond the four or more that the load needs, once they are unused for 2 s. It keeps those that have taken writes.
- While a node is silent, a search for reads asks every 250 ms. For 3 s it dials neither the leader nor further listeners.
- A full node is dialled ever more rarely, down to once in 2 s.

Slowing the first extra dials was rejected: a first silence may be a pause, and `SmallClientTest` requires a failover within 200 ms.

| A client's mean connections over 30 s, in 20 seeds | Least | Most | Most dials |
|---|---|---|---|
| Before | 7.7 | 19.6 | 26 |
| Closing spares, and excusing late pings but not late reads | 4.2 | 9.3 | 39 |
| Excusing both, and halving the excuse at every reply | 4.2 | 8.0 | 28 |
| Halving it only at quick replies | 4.1 | 5.0 | 10 |

In the case, a client had 9.5 connections before and 5.0 after, in one run each. Its first form held replies in a Python proxy, which also carried the nodes' own traffic and ran out of processor.
Every node then refused reads, and clients kept 7.8 to 9.7 connections with parts or all of the fix.

Since 0.6.0 a [budget](../retry-budget.md) does the work of `Lateness` and `SpareConnections`, which are gone. The same tests hold.

## Cost

If a listener that has lately been slow stops, its clients take up to 3 s to call it silent. They still hedge. A client may find a freed place 2.5 s late.

## Tests

`ConnectionsInOverloadTest`.

## What remains

While every node refuses reads, a client still dials them all, since any may be the first to serve.
