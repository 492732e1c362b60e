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
The questions go out beside the first two handshakes. Each costs the seed a TCP connection and five bytes each way. [Its cost](#what-a-connection-costs) is estimated below.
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

## A fleet that starts together

Three voters, which were the seeds, two listeners and two generators all shared four cores of a machine at a load of 40 to 60, with TLS. The voters were killed and restarted.
Three seconds after they were ready, the clients started within a second, and each made one stat, beside 70 writes a second. The clients had the product's routing, time limits and one TLS context each,
but shared event loops, used BoringSSL, and polled every 100 ms. The generators had only the first compiler. The rig is not in this repository.

Each cell is one run. All four cores were full, and the generators lagged by up to 2 s in all but the last row, so these runs rank builds roughly and prove no floor. **8,000 were not run:** of 4,000, the build before answered none.

| Build | 1,000 clients: failed; dials; write p99 | 2,000 clients |
|---|---|---|
| 0.3.0 | 637; 8,970; 194 ms | Cut off by our time limit |
| Before the changes below | 368; 8,058; 211 ms | 1,841; 14,080; 597 ms |
| With them, and handshakes at normal priority | 543; 5,702; **2,008 ms** | 1,249; 10,456; 844 ms |
| With them, and handshakes at niceness 7 | 307; 5,303; 106 ms | 983; 10,105; 68 ms |

| Change | Why |
|---|---|
| `Handshakes` accepts on loops of its own, and moves a connection to a request loop once TLS is done | Handshakes ran on the loops that take writes |
| `HandshakeQueue` begins four in a turn, newest first, and skips callers that have hung up | It refuses nobody, unlike the pool. Peers do not wait behind the fleet |
| Every greeting gets 10 s | At 3 s, clients threw away work that was half done |
| A machine that has accepted the connection gets 5 s before others are dialled, and not 1 s | Waiting clients dialled every seed and voter. The price is 4 s more for a new client whose first two nodes are both paused |

We did not get each change's own gain: the noise is larger. With 250 writes a second and only the first three changes, one run of 1,000 had no failure, and one of 2,000 had 1,551, against 1,934 before.

### What a connection costs

A cold voter spent about 5 ms on each: 1.5 in the handshake, 0.7 on a request loop, up to 0.7 on the core thread, and the rest in compilers. The profile is flat, and native cryptography is under a fifth of the handshake.
Accepting, which builds a TLS engine even for a question about revocations, is about a tenth of it. So that question costs roughly 0.2 ms, and with five seeds a reader's three add about 5% to the voters' work for it. That is from the profile, and not from a run without it.

At this cost, 8,000 clients need 80 s of the voters' processors within the 10 s of a call, which five two-core voters barely have. The gains that are left are fewer handshakes for each client, which makes four, and warm code.

**A probe failed.** After 400 ms of a slow handshake, the client asked the same node for its count of revocations, as a sign of life. A cold node could not answer in time, and dials rose from 5,970 to 10,711.
It is in the commit "Try a probe that tells a busy node from a paused one". Only the kernel answers quickly enough. Widening by one seed a second was dropped too: four silent seeds then cost 3 s.

## How many clients listeners hold

Six listeners had heaps of 64 MiB, so that each admits 448 clients, which is all that 0.3.0 could hold by its code. Then 900 clients arrived at a steady rate.

Each made ten reads about every 10 s. Six first stats failed, and none of 34,449 later reads. After 60 s the leader had no connection from them, and each follower had about 65.
But every listener was full: we expected two connections for each client, and found three, which was all that fitted. Reads took 41 ms at the median and 774 ms at the p99, and a client that sees a stall dials another listener.

A first run shared its cores with a compiler, and its clients read twice as often. Reads took 710 ms at the median, and 89 first stats failed.
With default heaps and two connections each, twenty listeners would hold 143,000 clients. **These runs do not show that clients keep to two.** A full listener should probably close a client's spare connection, and not refuse a newcomer.

## A new JVM's first stat

Seven turns each on two cores, including building the client, gave medians of 1,494 ms for 0.3.0 (1,176 to 1,696) and 1,043 ms now (991 to 1,398). That is 0.70, where [an earlier run](client-cost.md#the-first-stat) had 0.72 of a later build.
0.3.0 used its users' jar, and this build the same libraries unshaded. Both had the JDK's TLS.

## Losing and restarting every listener

`ReadAllowance` times one entry at a time, from a voter's log to its apply. After two periods of 100 ms above twice the usual time plus 5 ms, the rate of quick reads falls to 0.7 of what was served, but not below 5,000 stats a second.
It rises by a tenth in each good period. `PacedReads` makes reads wait, and refuses only past 250 ms. Clients keep their limit of 64. They also begin each new connection at 128 reads in flight, and double that in each round trip.

Three voters shared two cores, two listeners one, and the generators the fourth. Twenty clients made 20,000 reads a second, a tenth of them lists, beside 500 writes. Both listeners were killed, and started 10 s later. One run each, with both changes together.

| | Before: reads answered; failed; write p99 | After |
|---|---|---|
| 5 s of calm | 100,569; 0; 53 ms | 100,137; 0; 44 ms |
| The first 3 s without listeners | 18,769; 0; 460 ms | 8,482; 0; 211 ms |
| The next 7 s | 152,883; 0; 68 ms | 119,252; 0; 53 ms |
| 20 s from the restart | 427,017; 0; 163 ms | 456,530; **3,303**; 97 ms |

It is a trade. Writes' tails about halve, and the reads that voters no longer serve wait in the clients, where 0.5% ran out of time. We kept it because commits come first. Recovery was no quicker, so the known issue stays open.
[A review](review-of-the-read-path.md) then raised the 5 ms to 250 ms, and kept the longer waits for connections to new clients.

- The simulator caught the first version refusing a caller of one stat because of others' reads (seed 931853). A modest connection or credential now only waits.
- Starting the window itself at 32 made new listeners look overloaded, and delayed a failover by 2 s. The ramp is now apart from the window.
- That also showed that the window swung between one and four times its right size, so that `OverloadTest` passed by the luck of its phase. It now grows slowly once answers take 250 ms.
- Ending a burst at 32 reads unbalanced the first reads among listeners, so the ramp starts at one burst.

## Not built

- One seed and one listener for a first read. It would halve the handshakes, but one paused node would then cost 5 s.
- A read and its hedge that both meet nodes which answer only pings wait for those nodes to refuse.
