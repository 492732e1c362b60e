# An address is not an identity

Links were kept by address, and nobody compared the id in a `Welcome` with the one they wanted. Two voters that restarted at each other's
address left a cluster of three without a write. With every voter moved, the addresses in the log outranked the corrected files for good.

## Where a voter is

| Option | Verdict |
|---|---|
| `node.json` always wins over the log | Rejected on paper. A voter rewrites that file from the log, and moving one would mean restarting all |
| A `voter move` command | Rejected on paper. It needs a leader, and with all moved there is none |
| The transport tries every address that it has heard of, and the leader logs what the voter says of itself | Built |

The first half (`AddressBook`) gets a leader elected, and the second tells clients, listeners and files. The address travels in `Incarnation`, and is
logged only for the start that the membership names, so a superseded process cannot pull the address to itself. `Quorum` and `RollCall` read no address.
The entry is an ordinary membership, which 0.1.0 reads. A member keeps its `Replicator` when it moves; a new one would forget its
acks, and a leader whose followers had all moved would see no quorum.

The first version failed its own test. After a swap each of the two dialled the other's old address, reached itself, and had nowhere else to try.
One of them led, with the third's vote, and the other never became ready. Now a wrong answer gives the wanted voter the answerer's addresses to try.
Two voters that move at once to unrelated addresses still need `voters` corrected, as the runbook says.

## Listeners' ids

An id was made from the first address and kept in the folder. A random id in the folder would mend reused addresses, but not copies, and a
copy cannot be told from a move. A random id for each process would rename a listener in every dashboard at each restart. The present address is
unique among running listeners and stable, so the id is that, and a listener's folder belongs to any listener of its cluster.

## Names in a client

A JVM keeps an answer for 30 s, and a call lasts 10. A library may not change that setting, and a resolver of our own would ignore the host's
configuration. So nodes look up the voters' names each second and put the results in the directory, and the client tries those beside its own.
`AddressesTest` rolls all three voters under a program whose JVM caches for ever. A client that is idle during the whole roll hears
none of this, and waits for its JVM. Addresses are tried in random order, which needs no state and gets past one that accepts and is wrong.

The client does not refuse a wrong node outright. Its directory may be what is out of date, and that node may be the only one to ask.

## Silence

`TCP_USER_TIMEOUT` sees nothing when a proxy acknowledges the bytes. Lanes are often silent one way for good, so a deadline needs keepalives:
an empty frame each second. Netty's `IdleStateHandler` reads the clock on every read and write, and would count our own pause; a tick counter does neither.
0.1.0 sends no keepalive and answers no ping between nodes, so its links have no deadline after the greeting.

A leader with a wrong clock hands over to a voter that agrees with the majority. Judging certificates by the log's time would have kept it in office,
but a starting node has no such time. With two voters left that disagree, neither can tell who is wrong, and nothing moves.
