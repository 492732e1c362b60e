# A crowd that fills keeps its checkpoints

## Problem

When [978 listeners with half a core started empty](a-thousand-listeners.md#the-fill), the median one received 3.9 GB for a store of 2.7, and the 24 that served were starved out of service.
[A first study](starved-listeners.md) fixed neither. This time we sorted every event in the newcomers' logs by what came before it.

| A newcomer gave up its checkpoint | Times |
|---|---|
| Because the member ahead of it had just done so | 3,078 |
| After it had left a source as slow | 586 |
| After it had lost a source in another way | 149 |
| Because its spool had begun again | **0** |

**We had blamed the log's short retention, wrongly.** All 355 spools that began again did so in the first half minute, before their listeners had a checkpoint. A spool is not cut while its copy runs.

There were three causes.

1. **Forty checkpoints were mixed in four chains.** A listener's id chooses its chain, and each serving listener made a checkpoint of its own. A member that moved looked only at the three ahead of it, which seldom had its checkpoint.
   After 12 s it took theirs. Every member behind it then followed at once, even with gigabytes in hand.
2. **Half-core listeners headed the chains.** The first seven had made a checkpoint within three seconds of the first, before any directory could show the crowd.
3. **The crowd pushed the serving listeners below itself.** A larger subtree wins a place at a full parent, and the newcomers' subtrees grew fastest. In two minutes the 24 moved 252 times, and 154 of those moves were to a newcomer.
   Their entries and checks then passed through listeners that were copying on a cold JVM. The first study saw that nine stopped before they had sent a byte, and blamed only their machines. Its change to optional moves removed only part of this.

## Decisions

**A listener keeps a begun checkpoint while it can be had** (`Stake`). It asks only nodes that have it, and refuses any other. It gives up when no node has shown the whole checkpoint for 4 s, or when it has crawled for as long as its bytes would take at the usual rate.
The members of a chain stall together, so they give up together. We rejected a rule on the time without a place on paper: each member would wait it out in turn, as it became the head.

**One-core listeners leave a crowd to the followers** (`Sparing`). A crowd is at least eight listeners that need a checkpoint, and more than have a store. Such a listener waits 3 s before it makes any checkpoint, so that the directory can show one. That is what a lone copy from it now costs.

**A listener with a store does not choose to move below one that is filling,** and one that is filling or replaying displaces nobody.
At first it also refused to when its parent asked it to move. `LateListenerTest` showed that a voter then kept more children than its limit for as long as the fill lasted.

## The model

`FillStudy 60 12 21 6 1000 SEED fitful` starts 48 empty listeners beside twelve that serve. Each crawls for a third of the time, about 4 s at once. The earlier model had lost no checkpoint, since no listener served in it and so there were only two. Each row adds one change.

| Two seeds | The median; the last serves after, s | Copies that each received | Copies that the twelve sent |
|---|---|---|---|
| Before | 109, 117; 158, 160 | 1.31, 1.40 | 23, 21 |
| Keeping the checkpoint | 98, 98; 160, 125 | 1.02, 1.01 | 18, 10 |
| Leaving the crowd to the followers | 74, 73; 101, 116 | 1.00, 1.00 | 0, 0 |

Beside larger listeners, which still make their own checkpoints, only the first change acts. With 36 newcomers and one seed, the last served after 121 s against 193, with 1.01 copies against 1.38.
When a chain's voter dies or crawls, a member receives 1.14 copies, and the last of 40 serves after 52 or 62 s, against 35 with no fault.

The model shows the third cause only weakly. In four runs of `half_cores` with 100 or 240 listeners, the twelve spent 0, 29, 26 and 0 s below newcomers before the change, and none after it. The fill took as long.

## Real processes

`testing/bench/mass_fill.py` slows the copies, keeps 16 MiB of log, and stops each newcomer for four fifths of the time in fits of about 5 s. "After" has the first two changes. **Each row is one run.**

| | Checkpoints; given up | The median; the last serves after, s | Copies that the serving sent, with their own fill |
|---|---|---|---|
| 18 newcomers and all else on four shared cores, 1 million keys: before | 6; 17 | Over 200 for both | 6.5 |
| After | 2; 0 | 164; over 200 | |
| 40 newcomers, two to a core of an idle machine, 4 million keys: before | 9; 3 | 82; 115 | 23.3 |
| After | 2; 0 | 89; **over 120**, when the run ended | 8.8 |

On four cores, 13 of the 18 had their copy by the end before the change, and all 18 after it. **On the idle machine the fill became no faster, and its last listener slower.** Few checkpoints were lost there before, and eight sound sources make shorter chains than a follower's two places do.

On four cores one serving listener still made a checkpoint, and sent 3.1 copies. It probably took the voters for gone, since its checks had gone unanswered for its lag limit of 2 s. That time is now 15 s, which no run has tested.

## What remains

- A chain moves at the pace of its slowest member, and a crowd has only four.
- When a whole copy offers a place, every slow member that sees it leaves its source, and all but two lose a few seconds. Asking before leaving would cure that.
- A listener that became busy while it sent to a few others could still fall behind. [It now holds back](a-copy-keeps-its-gains.md#the-crowd).
- With half a core, following 20,000 writes/s leaves little for the replay after a copy.
