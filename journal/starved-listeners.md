# Listeners that are short of processor time

## Problem

[With two listeners to a core](a-thousand-listeners.md), the tree made up to 170 moves a second, and a crowd of newcomers took the serving listeners out of service. We blamed slow parents for the first, and unpaced copies for the second. The run's logs corrected both.

- **Only 7% of the moves were from a slow parent.** 44% were to "a better place", and 46% were of listeners that had been asked to make room.
- **Copies took at most a fifth of a serving listener's processor time.** Nine of the 24 stopped serving before they had sent a byte, and two never sent any. Each was left about a quarter of a core, and following needs a third.
  We first put that down to newcomers on their machines, but there were none. Those machines sent nine times their usual packets, through tunnels on the same cores, and the hosts kept 15 to 17% of their time.
  Their own copies did not harm those nine, though their neighbours' probably did. But they did head the chains, each with a checkpoint of its own: voters were the source in 94 of 20,569 attachments.

The model now has a neighbour that stalls a listener for 35 ms at a time, a third of the time or more. Its machine then reports a load of 0.84, as the real ones did. **Every figure below is of that model. None of this has run on real machines.**

## Moves

A starved listener's round trips are long, so it always sees a nearer parent. A full candidate gave it the place of any child with under half its subtree, even if it then declined the offer. That child had to move, and displaced another.

`ScaleStudy starved 165 1 4 1000 105 3000 SEED 10 5` has a nearly full tree of three levels. The first column adds the changes one by one, with one seed, when the model's load was still about 0.75.

| | Moves in 30 s | With three seeds | Below the third level | Read p99, ms |
|---|---|---|---|---|
| Before | 1,098 | 984, 1,029, 919 | 16, 6, 25 | 561, 590, 564 |
| Size wins a place only for a listener that has to move | 326 | | | |
| A busy machine seeks no nearer parent | 275 | | | |
| The pause between such tries is forgotten later | 204 | 30, 20, 1 | 0, 0, 0 | 487, 478, 477 |

A busy listener still leaves a parent that is slow, silent or cut off. It does keep one that is merely far, until it has time to spare.

## Copies

`FillStudy 100 20 21 6 5 SEED half_cores` starts 88 empty listeners beside twelve that serve.

| Three seeds | The last serves after, s | Copies that the twelve sent | Seconds that they did not serve, together |
|---|---|---|---|
| Before | 153, 141, 137 | 7.0, 9.5, 7.0 | 79, 87, 0 |
| **A one-core listener on a busy machine makes no new checkpoint while voters answer it** | 156, 157, 149 | 0 | 0, 0, 0 |

The fill is a tenth slower, since followers must convert first. A listener that becomes busy only during a copy still sends at full speed.

**Pacing a copy by its source's lag lost.** [That patch](starved-listeners-pace.patch) halves the rate while a listener that has served is behind. A whole chain then crawls, leaves its source as slow, and loses its checkpoint.
With 120 listeners and 25 million keys, the last served after 423 s, or 330 with a floor of 4 MiB/s, against 189 with no such pace. Members left a source as slow 212 and 166 times, against 15.

## Leaving slow sources

The real listeners left a source as slow twelve times each, and we expected to delete that rule. [A patch](starved-listeners-chains.patch) has every modelled listener crawl for a third of the time, about 4 s at once. With 120 listeners, 25 million keys and two seeds:

| A source is slow | Departures | The median; the last serves after, s |
|---|---|---|
| **Under half of the best rates for 4 s, as now** | 746, 701 | 170, 164; 231, 212 |
| Under half of the median rate | 707, 545 | 165, 166; 215, 223 |
| For 12 s | 360, 259 | 172, 168; 264, 214 |
| Never | 0 | 211, 215; 295, 272 |

So the departures help, and the rule stays. No listener lost its checkpoint in these runs.

## What remains

Lost checkpoints were the cost, and [were fixed later](mass-fill.md): a member gave up its own when the one ahead did. The model loses them mostly when a chain's head is slow. Sparing busy listeners should leave a crowd with the followers' two checkpoints, where each serving listener made its own.
