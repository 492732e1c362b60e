# A thousand listeners

## The questions

[The last large run](thousand-nodes.md) had 464 listeners, and the target is 1,000. One machine cannot answer these, since following 20,000 writes/s takes each listener over a tenth of a core, and its store takes 3 GB:

1. Do the leader's bytes, its CPU and the write p99 stay within 1.5 times those with about twenty listeners?
2. How long do nearly 1,000 empty listeners take to fill, all at once? The floor is 400 s.
3. With half a core each, do they answer 1,500,000 default reads/s within a p99 of 100 ms?
4. How slow is the slowest request when a tenth die, when another tenth pause, and when the leader dies? The floor for the first is 1.5 s.
5. Does a history that is recorded through those faults keep every promise, and does `ledgerview verify` pass?

The smallest cluster that answers them has 500 cores for listeners, 40 for voters and about 100 for generators. It starts with only the first twenty or so listeners, and grows once they have been measured.

## Outcome

**1,002 listeners ran, and gave no wrong answer, but three of the four floors are missed.** The run found one fault that grew with the square of the listeners, which is fixed, and two that are open.

| | Measured | Floor |
|---|---|---|
| The leader's bytes, CPU and write p99, against 24 listeners | 1.00, 1.44 and 1.08 times | 1.5: met, in one run |
| All start empty | 882 of 1,002 served after 913 s, with writes for only the first 235 | 400 s: **missed** |
| Reads with half a core each | 500,000 a second with no failure, and a p99 of 235 ms in a calm second. 1,500,000 collapsed | 1,500,000 at 100 ms: **missed** |
| A tenth die, at 500,000 reads/s | The slowest request took 1.9 s, and 4.9 s in the doubled second that followed. Calm seconds had up to 2.1 | 1.5 s: **missed** |

## What was run

| Machines | Cores each | Role |
|---|---|---|
| 5 | 8 | Voters |
| 167 | 3, with 12 GiB | Six listeners each, two to a core, with `-Xmx512m --memory 900MiB --log-retention 256MiB` |
| 16 | 6, and 8 for the one with Ledgerview | Generators |
| 1 | 6 | The history's clients |

That is **189 machines and 645 cores,** for 466 core-hours in all. The build was `dcff7d79c`, with TLS, 50 million keys and 20,000 writes/s. It had trained caches until the fix below was patched in, and none afterwards.
The machines send their traffic through tunnels on their own cores, and their hosts kept 6 to 15% of their time. Every figure is from one run.

## Links that were never closed

Once the crowd had come, the listeners' machines stayed over 80% busy **with no reads and no writes**. We first blamed the directory, whose 1,000 entries kept changing. The count of connections showed the cause.

A listener dials every node that it asks for a place or a checkpoint, and nothing ever closed such a link. Each end sends a keepalive every second.
The busier the listeners were, the more they searched, so the links fed themselves. The simulator has no links, and 464 listeners with a core each had hidden it.

| With no traffic | Before, 13 minutes after the start | After |
|---|---|---|
| The median listener's connections | 667, and rising by one a second | 9 |
| The median machine, % busy | 80, with some neighbours still replaying | 30 |
| Changes of parent, a second | 90 | 3 to 10 |
| Listeners at depth 4 or more | About 250 | 0 to 13 |

| Option | Verdict |
|---|---|
| **A listener closes its links to another listener after 5 to 10 s without a message** | Chosen. It is 45 lines, and needs no new message |
| Close each idle link by itself | No. The replica takes the end of either lane for the loss of the peer, so an idle bulk link would cut a child from its parent |
| Send no keepalives on idle links | Not built. It leaves 1,000 TLS sessions in each listener |
| Close links to voters too | Not built. Voters tell a second process with a voter's name by its links, and had only about 440 each |

We patched the listeners' jar, and restarted all 1,002 at once. Within about 90 s, 967 served, in a tree of the least depth. The restart also freed the old links, so the lasting gain is that the count stayed at 9 to 13, and at about 70 under the worst load.

## The fill

The first 24 filled from the voters in 87 to 141 s, without traffic. The other 978 then started in the same second, under the writes and 10,000 reads/s.

| Seconds | Serving | The median newcomer has received; still lacks, of 2.7 GB |
|---|---|---|
| 60 | About 10 | 0.06; 2.7 |
| 120 | 2 | 0.5; 2.4 |
| 240, when the writes ended | 0 | 1.5; 2.2 |
| 490 | 188 | |
| 620 | 578 | |
| 913 | 882 | 3.9; 0 |

- **The crowd took the serving listeners out.** Each sent up to 10 GB, on half a core that following the writes already filled, and fell behind. 1,395 reads failed, and the write p99 was 322 ms.
  A source slows a copy when its reads slow down, but a listener that is behind gets no reads, and then sends without limit.
- **Copies lost their progress.** A chain of 250 moves at the pace of its slowest member, and here every member was slow at times. In 280 s the listeners left a source as slow 7,000 times.
  One that we followed was given four different checkpoints, and a new one runs down the rest of its chain. After merges they share few files. The log's short retention probably made that worse: 355 spools began again.
- **Replay was too slow to catch up.** The late ones had 4.8 million writes to apply, at about 11,000 a second, in the one that we timed, on the share of a core that the links left them.

The links took part in all three, and the fill was not repeated after their fix. The model had promised 179 s, but it gives each listener a whole core of constant speed.

## Reads

**Following the writes nearly fills half a core here.** With 36 reads/s for each listener, the median machine was 84% busy, and a tenth were full. A listener took 0.32 of a core:

| Checks and the feed | Applying | Merging | The optimizing compiler | The rest |
|---|---|---|---|---|
| 0.07 | 0.06 | 0.08 | 0.06 | 0.05 |

The tunnels and the hosts had the remainder. About 30 listeners, on seven machines or so, never kept up with the writes.

| Listeners | Reads/s | Read p50, p99, in ms | Write p99 | Bare p99 | Failed |
|---|---|---|---|---|---|
| 24, just filled and routed by key range | 36,000 | 62, 518 at one generator | 51 | 33 to 53 | 0 |
| 24, not routed | 36,000 | 18, 95 | 36 | 18 to 30 | 0 |
| 1,002, of which about 100 had reads | 36,000 | 35, 131 | 39 | 23 to 27 | 0 |
| 1,002, with the faults below | 500,000 | 112, 991 | 922 | 63 to 82 | 0 |
| 1,002, with faults from second 52 | 1,500,000 | 494, over 10,000 | 276 | 69 to 99 | **42 million of 211** |

The leader sent 9.69 MB/s with 1.09 cores in the second row, and 9.68 MB/s with 1.57 cores in the third. Different voters led.

**The last run was overloaded from its start, and collapsed in its first doubled second, before any fault.** It answered 700,000 a second for the next 35 s. Listeners that fell behind stopped serving, and about 200 stayed so. They also took their parents for slow, and the tree made 100 moves a second, each with TLS handshakes.
The load was uneven too: the busiest listener had over ten times the median's reads. The run recovered to 1,400,000 a second only after a tenth of the listeners were killed, which gave their neighbours a whole core. So the faults' figures flatter us in that way too.

## Faults

The load was 500,000 reads/s. No request failed.

| Second | Fault | Slowest read; write, in ms |
|---|---|---|
| 0 to 14; 20 to 34 | None | 991; 145, and 2,146; 156 |
| 35 | 100 listeners killed | 1,942; 150 |
| 45 | The rate doubled | 4,948; 118 |
| 55 | 100 more paused | 1,647; 156 |
| 68 | The leader killed | 2,277; 1,688 |

The write p50 was 259 ms for six seconds after the new leader began. We did not trace that. It was probably leading for the first time, and had twelve children to send away.

`faults watch` recorded 261,178 operations on the voters and 24 listeners, through the collapse and its faults. Every promise that it checked held, though about half of its reads were refused.
The generators checked 227 million answers in all, and none was wrong. Ledgerview's totals were exact after each of the five runs that we merged.
`ledgerview verify` compared 53 million objects at the end, and no row differed. It ran after the crowd's machines were given back. A first try had reached 72% when we took its listener away.

## What to fix next

This was our first reading. **[A closer study of the logs](starved-listeners.md) corrected two causes above:** the serving listeners fell behind mostly because the crowd's traffic filled their machines' tunnels, and few moves were from a slow parent. It has the first fixes, and [a later one](mass-fill.md) has the rest. The log's retention played no part.

1. A listener that serves must never fall behind for the sake of a copy.
2. A copy must keep its checkpoint for as long as any node holds it, and must not move because all are slow.
3. A listener that is itself starved must not look for another parent.
4. Following must get cheaper. Until then, a listener needs a whole core at 20,000 writes/s.
