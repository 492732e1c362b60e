# One budget for the traffic that a client adds

## The problem

Twenty listeners collapsed under 21,000 clients that each read once a second, and a cut zone cost some reads 3.8 s. A model found two causes.

- Each client began with 4,200 hedges in hand, so no limit ever bound a small one. Pings and dials had no limit at all. Once queues formed, a read cost about four exchanges, which kept the overload going.
- A client judged a node's silence afresh at each poll, against a threshold that follows recent latencies. The slow reads of an election raised it, and listeners that were cut off looked alive again.

## The first design

[The second](#the-second-design) replaced its prices.

**Only hearing from a node ends its silence.**

**`RetryBudget` pays for hedges, pings and extra dials.** An answer earns a tenth of a token, which expires in about ten seconds. A client has three tokens in reserve, and regains one in twenty seconds.

| Extra traffic | Tokens |
|---|---|
| A hedge from a stalled node, or a ping | 1. Hedges leave enough for pings |
| A hedge from a node that works | 2, from the top half of what is saved |
| A dial in place of a node that may only be overloaded | 2. The first two are free if no node works |
| Leaving a node that is silent, has hung without a backlog, or answers only pings | None. A silent node that answers after all costs 1 |
| A ping after a second, for a long poll, or for a read's third node | None |

A node is excused twice the time that its last reply took. The mean latency covers 256 reads or three seconds, so a small client's adapts within a few reads.
`Lateness`, `SpareConnections`, the dials for speed and the second budget are gone. A voter's connection closes once reads have gone elsewhere for 5 s.

## What it gains

`FleetTest` runs real dispatchers against modelled nodes whose queues grow with what clients send.

| In the model | Before | After |
|---|---|---|
| Slowest read after a zone is cut off with the leader, three seeds | 1,918 to 2,707 ms | 352 to 368 ms, by the rule on silence alone |
| Exchanges a read, 300 clients at 105% load: the first 4 s | Not measured: the run did not end in 100 s | 2.65 |
| The next 4 s, and later | | 1.09, and 1.00 |
| The same three periods at 135% load | | 2.87, 1.47 and 1.04 |

On real processes, `Crowd.java` ran 150 clients with TLS against one voter and four listeners of 0.6.0. To stall them, the listeners were stopped for 0.6 s in every 0.7 s.
All shared four cores of a very busy machine, and each client ran once, so trust the counts more than the times. These figures include [the changes for idle clients](idle-clients.md). No read failed.

| Real processes | Client of 0.5.0 | Now |
|---|---|---|
| Packets sent for a read, calm | 1.71 | 1.01 |
| In the first 8 s of stalls | 5.38 | 1.90 |
| In the next 14 s | Lost: the crowd had closed before the sample | 1.03 |
| Read p99 in those two periods | 3,475 and 2,641 ms | 1,353 and 655 ms |

The packets are those of connections that were open at the end of the period. So 1.3 exchanges a read holds once an overload has lasted some seconds, and **not at its start**.

Against nodes of 0.5.0, the new client sent 1.56, 2.08 and 1.53 packets a read, as it then refreshes every 2 s.
One run of `faults.sh` at 5,000 reads a second had no failed call and no wrong answer, and its slowest read took 498 ms. On that busy machine the last faults probably came after their periods. No zone was cut on real processes.

## What failed

| Try | Result |
|---|---|
| A budget for hedges, pings and dials for speed, and nothing else | Still 2.6 to 2.9 exchanges a read. Most were dials: of searches, which ask every voter, and in place of silent nodes |
| Keeping the dials for speed, at two tokens | One handshake for each client is seconds of a listener's queue, and began the collapse |
| No excuse for late answers, in the belief that the budget and the mean were enough | With queues over 2.5 s every read counted as hung, and was sent twice for good |
| Giving back the token of an unanswered ping | It paid for the next ping and dial: 3.6 exchanges in the first 4 s, against 2.65 |
| Hedges that leave one token for pings | A client of thirty silent listeners could ping one. `SeededOutagesTest` lost up to 5,110 reads |
| A model of 100 clients with 16 ms packets | Every client took one packet's time for silence. It showed an endless storm of dials, which the model of 300 does not |

## What it costs, and what remains

- A client that reads once a second can run out of tokens. After a cut zone its slowest read took 1.1 s in the model, against 0.4 s before. That was measured on a late draft.
- A small client whose two listeners are slow no longer looks for quicker ones.
- A connection that times out is dialled again for nothing. Queues of over ten seconds could feed on that.
- `client.routing` was meant to shrink, and grew from 5,320 lines to about 5,600.
- Letting unrouted reads share packets at a slow listener cut a doubled second's p99 by about two thirds in an earlier model. It has not run on real processes, so it is only [a patch](gather-unrouted-reads.patch).

## The second design

The first missed at the start of an overload. Of the model's 2,060 extra exchanges in the first 4 s, 920 were pings, 400 dials and 330 directories. Each free exception led to the next:
a ping from the reserve went unanswered, so the node was silent, so another was dialled, and with one listener left the client asked for the directory.
A ping cannot tell a queue from a cut. Only time can, and **a client that reads seldom must wait longer**, since its extra packets weigh more beside its reads.

- **Pings are free, and late.** A node may be quiet for three times the mean read, or twice its last, plus about half the client's gap between answers. That is 20 ms for a busy client, and 470 ms at one read a second.
  A node that answers only pings gets them at gaps that grow fourfold.
- **That patience is at most a quarter of the call's timeout,** and a connection ends 3 s after its ping. Before, a late reply lengthened both, to four times its wait (`LateReplyTest`).
- **A client can save one token, or what its answers earned if that is more.** It pays for hedges, and for a fifth connection when none of four works.
- **A node is gone, working, or only slow.** Silence covers greetings too, and outlasts the connection.

These went: the price of pings and its three exceptions, the charge for a false alarm, the states "stopped", "unresponsive", "timed out" and "hung with a backlog", the third backoff, dials beside a working node,
the search that spared the leader, and two of the balancer's three walks from listeners to followers to the leader.

| Exchanges a read in the model: the first 4 s, and the next | Before | After |
|---|---|---|
| 300 clients at one read a second, 105% load | 2.72, 1.14 | 1.25, 1.00 |
| The same at 135% | 2.93, 1.46 | **1.45**, 1.00 |
| 100 at three a second, 135% | 1.76, 1.00 | 1.27, 1.00 |
| 30 at ten a second, 135% | 1.21, 1.02 | 1.25, 1.01 |
| Slowest read after a cut zone, at 1, 10, 100 and 1,000 reads a second | 1,115, 1,095, 335 and 338 ms | 1,095, 333, 334 and 336 ms |

On real processes, with the 150 clients and stalls of the first design, one run each:

| Packets sent for a read | Before | After |
|---|---|---|
| The first 4 s of stalls | 3.32 | 1.32 |
| The first 8 s | 2.00 | 1.23 |
| The next 6 s | 1.00 | 1.10 |

The p99 was 604 to 612 ms throughout, which is the stall.

| Try | Result |
|---|---|
| Patience as the larger of the excuse and half the gap, and not their sum | A growing queue outran both: 1.89 at 135%, and 2,033 ms after a cut zone |
| Half the gap for every client | 1.37 at 135%, but a client of ten reads a second took 335 ms to leave two paused listeners. So the first 100 ms of the gap do not count |
| Paying for a dial beside one that had only just begun | It took the token that the waiting read needed for its hedge: 902 ms |
| Marking a node as busy for 2 s when it hangs with a backlog | A cluster that stalled for longer moved its reads to the voters |

A small client whose two listeners are both cut off waits about a second, and a second more if the next two are too.
The package has about 5,300 lines, which is barely under 0.5.0's. What is left is nearly all pinned by a test of some fault: histories, log searches, refused writes and key ranges are half of it.
