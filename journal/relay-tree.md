# The shape of the relay tree

Figures are from the model described in [read-checks.md](read-checks.md), at 400,000 reads/s, unless they say
otherwise. Each is one run, on seed 1.

## The leader feeding everyone

This is what etcd and Ratis do (`-Dexperiment=leader-feeds-all,leader-gathers,committed-only` in commit 6d27b1d).

| Listeners | 10 | 20 | 30 | 35 | 40 |
|---|---|---|---|---|---|
| Leader MB/s | 46 | 78 | 109 | 124 | link full |
| Read p99 ms | 10.0 | 11.1 | 12.9 | 19.4 | 269 |
| Write p99 ms | 8.0 | 9.1 | 9.0 | 11.6 | 130 |

With the tree, the leader sends 17.0 MB/s at 20 listeners, and 18.8 at 95, 295 and 995. Read p99 is 6.8, 10.6, 14.9 and
19.6 ms: about 4 ms for each level.

## Width against depth

995 listeners:

| Children of a follower | Of a listener | Depth | Read p99 ms | Leader MB/s | Leader busy |
|---|---|---|---|---|---|
| 8 | 2 | 6 | 24.8 | 18.6 | 85% |
| 8 | 4 | 4 | 19.6 | 18.8 | 87% |
| 8 | 8 | 3 | 15.4 | 18.7 | 86% |
| 8 | 16 | 3 | 15.7 | 18.3 | 82% |
| 16 | 4 | 3 | 18.5 | 19.5 | 98% |
| 6 | 4 | 4 | 19.7 | 17.6 | 72% |
| 6 | 8 | 3 | 15.2 | 17.6 | 71% |
| 4 | 8 | 3 | 15.3 | 16.2 | 53% |
| 2 | 8 | 4 | 19.9 | 14.7 | 33% |

We had guessed that the top should be as wide as the voters can bear. It is the reverse: width at the top costs the
leader and buys nothing that width lower down does not buy for free. Beyond eight children there is no gain. The top
only has to be wide enough for all twenty listeners of the usual cluster, since a second level would cost them 4 ms.

## Compressing the stream

25 MB of a real listener's log from the benchmark's mix, in blocks of 4 KiB, with `lz4 -b1` and `zstd -b1` on a busy
machine:

| | Ratio | Compress MB/s | Decompress MB/s |
|---|---|---|---|
| LZ4 | 1.53 | 609 | 1,913 |
| zstd | 1.85 | 136 | 292 |

Then 295 listeners in the model, at 170 bytes a write and at 112:

| Link | Read p99 ms, plain | Compressed | Write p99 ms, plain | Compressed |
|---|---|---|---|---|
| 1,000 Mbit/s | 14.9 | 14.8 | 8.8 | 8.9 |
| 200 Mbit/s | 805 | 16.9 | 460 | 9.6 |
| 150 Mbit/s | 1,000 | 491 | 515 | 437 |

Compression does nothing for latency until a link is nearly full, and then it is everything. LZ4 costs too little to
leave out, so the leader compresses each entry once (d1b0289). zstd would put six times the work before every apply,
on every node, for a fifth fewer bytes.

The table also shows a limit that remains. A follower whose link cannot carry its children's streams delays its own
acknowledgements, and so writes. Children do move away, but rebalancing sends others to take their places. The model's
links are plain queues, which is worse than Linux's fair queueing. The remedy is a lower `maxChildren`.

## Repair

995 listeners, eight and four children. Times are until every live listener has answered a new read. No read was
refused.

| Fault | All answer after | Read p99 in the next 2 s | Depth |
|---|---|---|---|
| A tenth of the listeners lose power, at every depth | 270 ms | 23.3 ms | 6 |
| Then the leader is killed | 50 ms | 27.3 ms | 7 |
| Then the next leader loses power | 330 ms | 26.3 ms | 6 |

One message, the child's ping, subscribes, acknowledges and times the link. Its answer travels behind the entries, so
a dead parent, a paused one, a slow link and a one-way cut all look the same.

## Loops

At first a node only refused an asker that was on its own path from the voters, and a node that found itself in its path
left its parent. Two moves at once could close a loop for a moment. We thought that rare, and a cure dear: a sequence
number from the voters, and a wait for the next one in every repair. A checker then found a loop in 20 of the 2,000 default
seeds, at which the sweep stops counting.

The cure (1cbf5f1) needs no sequence number. Each listener has a rank that never falls and is below its parent's. A
parent that is too low for a newcomer asks its own parent for room first, and so on up to the first ancestor that has
some. None of 50,000 seeds has shown a loop since. A join can cost a few more round trips: in the repair above, all answered again
after 380 ms, against 270 ms. Other changes lie between those two runs.

The new timing also made an old weakness fail a test. After a move, an idle node's check waited its turn at every level
again, and a subtree became 517 ms stale. That check is now urgent.

## What the simulator found

The first version left a parent only for being silent or behind, and asked the leader or took a checkpoint only with no
parent at all. Within 3,000 seeds, listeners sat for ever under a removed voter, which answered every ping (seeds 535,
780, 840, 1001, 1188, 2093), and an orphan never found the only vacancy, four hops down (1000, 1696, 1991, 2808). Commit
eb6da63 made unanswered checks a reason to move, let a node that stays unfed do what an orphan may, and had refusals
name the nearest vacancy.

## On real processes

A first run with 120 listeners on one machine put all of them at depth 1, up to 43 under one follower. On loopback
there are no credentials, so every peer passed for a voter, and a voter needs no place. The simulator could not have
shown it. Peers now state their role when they connect (9da36f8), and `RelayTest` covers it. With 100 listeners the tree
was then two levels deep, and stayed within three with a load average of 270 on 32 cores: 165,170 answers, none wrong
or failed. Its latencies, hundreds of milliseconds, measured only the overload.

A listener with a 256 MiB heap and default settings took 316 MiB of private memory. With `-Xmx96m` and `--memory 16MiB`
it peaked at 262 MiB under 20,000 writes/s. With `-Xmx64m` and no huge pages it peaked at 233 MiB, through a catch-up, a
bulk load to 2 million keys and 20,000 writes/s. It was not run under an enforced limit.

## Pacing small listeners

On separate one-core machines, listeners were fully busy at 20,000 writes/s with almost no reads. A packet cost about
250 µs there, and each listener took some 900 feed packets and 450 apply steps a second. So a listener with one core now
asks for a pace of 10 ms: it checks no more often, and its parent holds entries until an answer needs them.

In the model, with six children to a follower, four to a listener, 112 bytes a write, and followers merging checks:

| 95 listeners | Messages/s to a listener | Read p50 ms | Read p99 ms |
|---|---|---|---|
| No pace | 1,308 | 12.1 | 16.5 |
| 10 ms | 308 | 21.1 | 30.9 |

An answer and its entries are two messages in one packet. The model's messages are cheap, so it shows the pace's cost
and not its gain. With 995 paced listeners, all answered again 1.1 s after a tenth lost power, and the read p99 was then
53 ms.

The pace has since come to follow the load: see [read-checks.md](read-checks.md#a-wait-at-every-level).

## A thousand small listeners

Figures are from the model's small machines, described there. With 995 listeners, 2,000,000 reads/s and relays at 5 ms
(1fd8afb, `-Dparts=2`):

| Children of a follower | Of a listener | Depth | Read p50, p99 ms | Write p99 ms | The busiest listener |
|---|---|---|---|---|---|
| 6 | 6 | 3 | 33, 56 | 10.0 | 76% |
| 13 | 4 | 3 | 28, 48 | 9.8 | 59% |
| 33 | 7 | 2 | 33, 60 | 16.2 | 74% |

Width costs a small relay more than a level does, since it sends the entries to one child after another. Followers have
the cores for it, and paced children cost the leader nothing. So a paced child takes half a place at a voter (def233f),
which leaves clusters of larger listeners as they were. A busy follower lengthens its children's pace (f33a749).

### Slow first contacts

Some networks take seconds over the first packet between two machines. The model delays it by an exponential 1.5 s, fails a
connection after 1 s as a node does, and charges a small listener 20 ms for a handshake. We expected the search for a
parent, which moves on after 200 ms, to thrash. It does not, because a late answer still counts and a second try finds the
path ready. `ScaleStudy crowd 995 6 4 1000 120 1 1 10 1500`, in scratch builds, one run each:

| | All serve after | Listeners' handshakes | At the busiest |
|---|---|---|---|
| **As it is**, in two runs | 56 and 61 s | 34,454 and 35,549 | 247 and 280 |
| A newcomer doubles its wait after each silent try | 84 s | 31,498 | 628 |
| 3 s to connect, and 3 s of patience with a source | 61 s | 58,328 | 461 |
| A receiver asks its parent for a checkpoint first | 60 s | 31,998 | 278 |

All had a parent within 10 s, and none needed a second checkpoint. The leader took about 700 handshakes. We kept none of
the three, and only made listeners ask their seeds in a random order, so that the first is not greeted by all.

Repair does suffer. With a tenth of 241 listeners gone, all answered after 0.7 s with prompt contacts, and after 3.9 s with slow
ones (2.8 s with 3 s to connect). Keeping a spare parent in touch has not been tried.

## Wide listeners at the top

[On 500 machines](thousand-nodes.md#the-fill), half of fourteen relays with `--max-children 24` lost their places at the voters. A full parent gave up its smallest subtree for one over twice the size, and a relay
without children counted as one. Nothing ever moved a relay back up, except a vacancy.

A child now states its width, which is its `maxChildren`. A parent gives up its narrowest child first, and never for a narrower one. A listener that serves reads also takes a shallower place from a narrower one.
Width is fixed, so these moves end. Where all listeners are alike, nothing changes. We did not build the alternative of counting a listener as the larger of its subtree and its width,
since it would make a cut-off subtree of ordinary listeners need eleven members instead of three to displace a leaf.

`ScaleStudy relays-first 450 6 4 1000 150 1 1 10`, and `relays-last`, one run each. Each cell has the relays that are children of voters, and the listeners at the third level.

| The fourteen relays start | Before | After a change of leader | Now | After a change of leader |
|---|---|---|---|---|
| First | 14; 0 | 14; 0 | 14; 0 | 14; 0 |
| First, with first contacts of 1.5 s | 13; 0 | 12; 30 | 14; 0 | 14; 0 |
| Last | 0; 210 | 0; 270 | 14; 0 | 14; 0 |

We expected the first row to show the fault. It takes slow first contacts, and even then the model loses fewer relays than the machines did. We did not measure latency.
The simulator's random clusters now mix widths.
