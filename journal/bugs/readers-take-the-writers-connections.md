# When the listeners died, their readers took the writers' connections

Fixed in 0.7.0. Found by independent model-run testing of the limits.

**How it showed.** Three times as many small clients as a voter has places lost their listeners, and filled every voter within 3 s. A connected writer was closed, and all its puts failed, as did new writers'. That broke P1.

**Cause.** The table of connections could not tell a reader from a writer. It closed a credential's oldest connection, which was the writer's.

**Fix.** The invariant, which `ClientPlaces` owns: while a credential's writers hold at most half of its places, no number of readers displaces one of them, or keeps a new one out.

- A connection counts as a writer's from its first write, on any port.
- A new native connection says in its `Hello` that a write waits, and an HTTP request shows it by its operation. A full node then closes the oldest connection of the same credential that has only read. Followers do so too, since a new writer must first find the leader.
- A node's forwarder is such a client, with or without TLS.

| Option | Why not |
|---|---|
| Keep some places empty for writers | Readers lose them all the time, and it still needs a way to tell. |
| Admit everybody until the first request | A refused reader would get a greeting, which resets its back-off. |
| Always spare writers | Writers at one address could keep out the rest of their credential. |

A caller that lies takes places only from its own credential.

**Cost.** One optional field in `Hello`, and one test of a flag for each write. A client of 0.6.0 keeps a connection that has written, but gets no new one at a full node.

**Tests.** `BudgetTest.readersNeitherDisplaceAWriterNorKeepOneOut`, a seeded model, and `HttpBudgetTest.aCallerWithTooManyConnectionsIsToldSo`.
