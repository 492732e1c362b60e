# Idle clients sleep, and share threads

## The problem

A client without calls woke 30 times a second: for the dispatcher's poll, the watchdog, its folder of credentials and the survey of revocations. It had about four threads. One that read once a second also asked for the directory every 2 s, which was a third of its requests.

## The design

- **The dispatcher** polls once in ten seconds while nothing is unanswered. The survey of revocations runs from those polls. The watchdog runs only while there are calls.
- **The folder** is read only while there are calls. After a pause it is read beside the first request, and replies wait for it, for at most a second. Delaying the request was the other choice, and would have slowed every lone call.
- **Event loops** are shared once a JVM has 16, or twice its processors. Below that each client keeps its own, so one client's callback cannot hold up another's calls.
- **A node tells of changes.** If `Hello.wants_news` is set, it sends a frame with a hash of its directory before its first answer and after each change, and any new revocations.
  A client skips its refresh while two or more listeners that serve it agree with its directory. It still asks after 100 calls or a minute, since owners of ranges and samples of listeners are not in the hash. Nodes of 0.5.0 tell nothing, and are asked every 2 s.

The version was first meant to ride in a read's reply. But a batch of reads passes its filters to replies that may never be sent, so a change could have been lost. A frame of its own needs nothing of the read path.

## What it gains

`Crowd.java` ran 150 clients with TLS in one JVM, once for each release, on four cores of a very busy machine. Wake-ups are the voluntary context switches of the clients' threads.

| | Client of 0.5.0 | Now |
|---|---|---|
| Idle: wake-ups a second for each client | 29.6 | 0.27 |
| Idle: cores | 0.83 | 0.04 |
| Threads | 593 | 24 |
| Reading once a second: wake-ups | 34.0 | 5.8 |
| Reading once a second: cores | 1.03 | 0.45 |

Clients that share a loop can share a wake-up, so a lone client may show more. The changes were not measured apart.

## What it costs

- An idle client asks one seed for revocations every ten seconds, where it asked each within thirty.
  A client that has made no call asks nobody. We overlooked that a node's own client surveys for the whole node, so a listener that forwarded no write [stayed with a revoked voter](outside-cases-on-0.6.0.md#a-bug-that-came-back). That client has a timer again.
- On a shared loop, a future with callbacks is completed by another thread, which costs a hand-over.

## A callback that blocks

At first such a callback failed every client of its loop. Now **a loop is shared only between callbacks, and from then on runs none.** Each client's futures are completed in order by a helper thread, and the watchdog adds another if that is held up.
A blocking call has no callbacks, and is still completed by the loop. `ManyClientsTest` blocks 48 of 96 clients.

The first design kept twelve loops private for good, and shared one for each processor. It needed no state, and lost on starved cores, as the next table shows.

## First reads on starved cores

One run had 38 of 200 first reads time out, against 7 with 0.5.0. Run alternately, that did not repeat. 200 clients of one cold JVM start within a second, with TLS, beside busy loops. Each figure is the failed first reads of one run.

| Client | 24 busy loops on four cores, with the nodes | 48 | 16 on two cores, and the nodes on two others |
|---|---|---|---|
| 0.5.0: a loop for each client | 58 | 109, 107, 133 | 115, 46, 117 |
| **16 shared loops** | 0 | 68, 64, 145 | 0, 0, 0 |
| Four shared loops | 136 | | |
| 16, with the handshakes' cryptography on 32 more threads | | 54, 22, 171 | 0, 121, 72 |

Over four fifths of the loops' samples are TLS, three handshakes for each client, on cold code. The reads fail when the JVM's share of the cores cannot finish those in ten seconds. Too few loops get too small a share.
More threads did not help, perhaps because they take the share of the JVM's compilers. So the loops stay at 16, and the cryptography stays on them.
