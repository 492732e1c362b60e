# Thousands of small clients

Each executor of a job is a client. In 0.3.0 every client shook hands with every seed and voter, and kept a connection to each of up to 24 listeners.
When 8,000 started at a seed that had just restarted, 5,815 failed their first stat. More listeners held no more clients.

## What was built

| Change | Its own gain, among scripted nodes (`SmallClientTest`) | Cost |
|---|---|---|
| A new reader asks two random seeds, and does not search while it only awaits a handshake | It never dials a leader that is no seed | Two silent seeds cost 1 s |
| `FirstGreetings` hears all the other seeds first, [mostly without a handshake](#hearing-every-seed) | Revoked seeds cannot be the only voices | Up to 500 ms for a silent seed |
| It refreshes where it reads, at two nodes or more. Every 64th refresh asks a follower | Under 12 dials in five minutes | |
| `ReadSpread` dials two listeners, and one more for each 50 reads a second, or as they fail or stall | 2 connections of 20 at ten reads a second | Without zones, both of a small client's listeners may be far away |
| Connections close after 30 idle seconds | None at rest | The next call pays for a handshake |
| Pauses have jitter, and a repeated first handshake gets 10 s | See below | |

A client whose first call is a write still asks every seed and voter. [The writer that stayed dead](bugs/back-off-probes-with-expiring-writes.md) is explained and fixed.

## Hearing every seed

At first a reader heard the other seeds only if one of its two failed, so two revoked seeds could mislead a reader without `revoked.txt`. 0.3.0's manual promised that
a new client waits for all of its seeds. Any seed may be the only valid one, so all must be asked. But they need not all shake hands.

| Option | Verdict |
|---|---|
| Shake hands with every seed | With the voters as seeds, it is the storm that this work removed |
| Hear a majority of the seeds | Less than was promised |
| Skip the seeds that the first two name as members | Whoever holds a revoked key can name any |
| Fetch the signed list without TLS | It shows key ids to anyone, and five bytes would buy a long answer |
| **Ask for the list's length without TLS, and shake hands only if it is longer than the client's** | Chosen. Of two lists the longer includes the other |

The count is not signed. Whoever can forge it can also drop the seed's packets, which defeated 0.3.0 too. Any failure leads to a handshake, so a seed of 0.3.0 is heard as before.
The questions go out beside the first two handshakes. Each costs the seed a TCP connection and five bytes each way; that was not measured with 8,000 clients.
`RevokedNodeTest.oneValidSeedKeepsAReaderWithAnOldFolderFromAllRevokedOnes` has three revoked seeds and a valid one.

Nodes of an old history are another matter. 0.3.0 promised only that a client keeps to the first history that it meets, and that still holds. An old history answers a linearizable read only while a majority of its voters runs.
Nor could hearing all seeds do better. Let two histories run among a new client's seeds. Whether A was restored from B or B from A, the client sees two ids without an order, each with a leader.

## On real processes

Three voters, which were the seeds, six listeners and `bench --clients 200 --reads 400 --writes 50` shared four cores of a busy machine, with TLS.
Nodes had only the first compiler. Every row is one run, timed after 8 s. No answer was wrong.

| Client | Nodes | Dials | Clients left at the leader | Failed reads |
|---|---|---|---|---|
| Before | Warm | 1,809 | 200 | 0 |
| With the first five changes | Warm | 1,527 | 0, with seeds closed after 2 s | 0 |
| Before | Cold | 2,508 in 28 s | 200 | 2,573 in 8 s |
| With the first five changes | Cold | 9,768 and 8,279 in 44 s | 140 to 190 | 9,907 in 36 s; 7,728 in 40 s |
| With 10 s for a repeated handshake too | Cold | 2,872 in 28 s, from 5,787 | 200 | Unknown: the run was cut short |

A starved client sees its listeners stall and dials more, so the warm run ended its 16 s with connections to all six.
The test of 8,000 clients was not repeated: it needs a generator with cores of its own.

## What failed

- **The first comparison showed 2,573 failures before and none after.** That was the order of the runs: the first had warmed the nodes.
- **Closing a seed's connection after 2 s** was suspected of the cold runs' dials. Removing it changed little (9,768 to 8,279). It stayed out, because one limit is simpler.
- **A pool for handshakes,** which refused connections while 256 checks a thread were waiting, is in the commit "Try a pool for TLS handshakes". In three rounds of 1,500 handshakes
  the request loops used 1,757, 1,130 and 1,207 ms without it. With it they used 1,341, 1,036 and 878 ms, and the pool another 543, 450 and 352. Netty's delegated tasks are too small a part.
- **Comparing neighbours in the subset** starved a quick listener that stood behind another. A new random order exposed that, and candidates are now drawn at random.

## Not built

- **Handshakes on loops of their own.** Accept on a separate event loop group, and move the channel to a request loop after its Hello. While that group lags, hold new connections unread for a random half second and close them, which paces old clients too. Peers need a way past.
- **Easing a listener in.** A new listener takes a random place in each client's order, and so gets its share at once. Start its `ReadWindow` at 32 after each new connection; answers already double it in each round trip.
- **Voters that bound their reads.** A voter should halve the reads that it admits while commits are slower than usual, and refuse the rest as overloaded. That would replace the client's limit of 64, which a client that knows no listener skips.
- A read and its hedge that both meet nodes which answer only pings wait for those nodes to refuse.
