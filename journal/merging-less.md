# Merging less

## Problem

At two billion keys a listener's merges wrote 2,600 bytes for each write and took 0.35 core. That is 4.7 TB a day. The floor was 1,300 bytes and 0.18 core, and the goal 600 and 0.1, with at most 65 bytes of disk a key.

**We halved the bytes, which puts them at the floor, and missed the floor for CPU.** Small lists of a store that is mostly on disk now read half a page more.

Every figure here is of a busy machine, with a load of 50 to 160 on 32 cores, and of one run. Trust the bytes. CPU times compare only within a line, whose runs were at the same time.

## On paper

A write of the mix takes about 125 bytes above the base: a scattered row, and hashes for it and its folders. Call that *u*. The base has 102 GB, or some 1,400 flushes.

Rewriting the base costs *u* × base / (2 × the upper levels), since the range that is merged is twice as dense as the average. No policy avoids that term. With upper levels of 15% it is 3.3 *u*, or about 410 bytes.
So 600 bytes are out of reach at this row size, unless the upper levels take a third of the base.

| Above the base | Times that a row is written | Levels that a read meets |
|---|---|---|
| Two levels, each rewritten in place (0.5.0) | 12.6, measured | 2 |
| The same with buffers three times as large | 8.4, measured | 2 |
| Four such levels | 11.7 with the larger share | 4 |
| A run sinks through all that is at most 1.6 times its size | 4.9 | 3.6 |
| The same, but only when three levels merge at once | 5.1 | 3.6 |
| Four at once, with nine levels | 4.0 to 4.7 | 4.1 to 4.4 |

The last three lines are from a model of one key range, with 180 flushes between two merges into the base.

**One node that merges for the others** was rejected on paper. Each listener would still write what it receives, so no disk lasts longer. It would trade 0.2 core for 26 MB/s of network to every listener, and make all depend on one.

## What we built

From format level 4 a store has up to seven levels above the base. A flush goes into an empty one. `MergePolicy` looks at each run and what lies under it, so each key range goes at its own pace. A `Column` takes in whole runs level by level, which keeps
every row above the older ones of its key. Runs and pages are unchanged. A manifest has the new version only while more than three levels are in use, and below level 4 the same policy keeps to three.

`testing/bench/MergeCost.java` measures the store alone. These runs have 5 million keys, with buffers and pool scaled from two billion, and count the second half of 2.4 or 3 million writes.

| | Bytes a write: 0.5.0; now | CPU µs | Most bytes a key |
|---|---|---|---|
| The mix | 2,581; **1,294** | 31.7; 18.0 | 59.9; 62.3 |
| Random names, deleting old keys | 1,564; 826 | 21.9; 13.0 | 60.5; 62.2 |
| Tables' recent partitions | 1,041; 380 | 14.5; 7.7 | 48.6; 49.8 |
| The mix, below level 4 | 2,581; 2,410 | 31.7; 34.8 | 59.9; 62.7 |
| The mix on a whole small dataset of 10 million keys, as in the first study | 2,628 there; 1,351 | | 59.0; 61.8 |
| The mix, with buffers scaled from ten billion | 4,810 there; 1,674 | | 58.5; 63.4 |

By the first line's ratio, 0.35 core becomes 0.20. Scaled runs commit hundreds of times as often for each write as a real store, which burdens both sides.

## What failed, and the other choices

| The mix | Bytes a write | |
|---|---|---|
| Two levels at a time, with a ratio of 1.4 | 1,491 | `MIN_LEVELS_MERGED` of 2 |
| Three at a time, ratio 1.6 | 1,294 | Kept |
| Three; four; four with ten levels; five with ten levels | 1,201; 1,197; 1,176; 1,274 | Shorter runs. More levels for reads, and no gain |
| Upper levels of 8% instead of 15% | 1,949 | 60.0 bytes a key |
| 10%; 15%; 20%, two levels at a time | 1,814; 1,491; 1,352 | 60.7; 62.3; 63.3 bytes a key |
| Buffers three times as large | 1,155 | 11% less, for three times the heap and the replay. Not kept |

- **The model was wrong about two at a time.** It said 4.9 writes, and the store made about 8. We think that is because the model's ranges all fill in step, so one merge carries a row through many levels, while real ranges drift apart. Waiting for three levels
  does not depend on such luck.
- **We first blamed runs whose ends do not line up.** [Cutting them at the nearest run below](merging-less-seams.patch), of any level, changed the bytes by −2% and +4% in a test with uniform overwrites.
- **We expected rows to be much smaller at full size,** where neighbours share a bucket. Stripes of the full dataset gave 2,581 bytes for 0.5.0, and the whole small one 2,583.

## What it costs

`StoreSpeed.java` read 5 million keys after 1.3 million writes, with 5.6 bytes of pool a key. The second build also had the row cache and pinned filters, so this does not isolate the change.

| Pages from disk | Before | After |
|---|---|---|
| A stat that hits; that misses | 0.69; 0.02 | 0.69; 0.02 |
| A probe; a folder's list | 0.83; 0.89 | 1.31; 1.39 |
| The mix; `engines`, after the mix's scattered writes | 0.79; 2.09 | 0.89; 2.75 |

The upper levels are twice as large, so more folders have a row there. A share of 8% should give most of that back, for 1,949 bytes a write. With everything in memory, the differences were within this machine's noise.
By calculation, the upper hash indexes take about 2.5 GB of the pool instead of 1.1, and a restart loads as much more. Opening a store of 900 runs took 35 to 45 ms instead of 15 to 25. A crash replays no more than before.

## Falling behind

A listener refuses some reads when two full buffers wait. The urgent thread used to start only then, and a flush waited for the merge in hand. Now:

- It starts once one buffer waits and the next is half full, or at once if overdue merges hold up the flush.
- A flush interrupts a merge between two runs.
- Starved merges find more levels to take at once. In `DeepStoreTest`, a store that merges only when its writer must writes no more than one that keeps up.

With real buffers, 80 million keys and the node's merging threads, 16 million writes at 100,000 a second, doubled for one second in thirty, never found merges behind. The latest write was 1.2 s late, on four crowded cores. That store had no reads,
is far shallower than one of two billion keys, and may not have merged into its base. **No larger store has been run this way.**

**The refusal of 20 s** came from a store whose buffers and runs had been divided by 55, on a busy disk. Such a store syncs up to 55 times as often, one sync after another. Once two buffers wait, the writer merges and applies nothing, and beyond `--max-lag` every read is refused.
We kept no log of that run, so we reproduced the lag with those sizes, 20,000 writes a second and 20 ms added to each sync:

| | Syncs for each 20,000 writes | The latest write |
|---|---|---|
| 0.5.0 | 64 | 65 s late |
| Now | 37 | 10 s late |

So scaled stores still invent such stalls.

## What to try next

- Leave the base's hash index out of runs that nobody keeps: 11% of the base's bytes and disk. A listener that is given other ranges, or fills another, would then lack it.
- Hashes of folders are a fifth of an upper row.
- A merge decodes and packs every upper row again, and its profile is flat. [Copying encoded rows saved little](cheaper-rows.md).
