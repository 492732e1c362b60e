# Had peak writes fallen?

**Problem.** [The comparison](ten-minutes-and-the-peer.md#the-peer) gave 252,000 to 369,000 writes/s, where an earlier build on another machine had 441,000.

**Result.** With four small changes the peak is level with 0.3.0's, and no higher. The median misses 440,000, and so does 0.3.0's on the same machine. The peer was not run again.
Only three of the changes are in 0.4.0, and a build with just those was not timed.

## Beside 0.3.0

The comparison ran with its usual cores and stopped after its write steps, while a script read each thread's time. The builds took turns on an idle 32-core AMD EPYC virtual machine, another one for each series.

| Series | | 0.3.0 (`703025db`) | 0.4.0 |
|---|---|---|---|
| Before the changes (`d0a0abd3`), with the read warm-up and the steps cut to 3 s | Peak, thousands of writes/s | 349, 404, 429 | 355, 341, 381 |
| | Write p99 at 20,000/s, in the warm-up, ms | 15.5, 15.2, 12.0 | 26.2, 20.2, 21.6 |
| After them, with the usual 18 s and 5 s | Peak | 392, 360, 389 | 375, 383, 451 |
| | With 4,096 in flight, and not 16,384 | 359, 327, 358 | 326, 331, 378 |
| | With 512 in flight | 121, 114, 119 | 114, 109, 114 |
| | Its write p99, ms | 7.5, 8.0, 7.3 | 7.3, 8.3, 8.8 |
| | Write p99 at 20,000/s, in the warm-up, ms | 9.1, 9.7, 11.1 | 15.2, 27.9, 14.4 |

Cutting the warm-up was a mistake. It put the peak among the followers' [made-up writes](read-waits.md#a-leaders-first-time), which have ended by then in a usual run. **So the two series do not show what the changes gained.**

It did show a cost. Made-up writes took 22% of a core on each follower, against 4% in 0.3.0. Even after the changes, the voters take 5.3 to 6.0 cores during the warm-up, against 3.7 to 4.0.
So where voters share cores, writes have a longer tail than in 0.3.0 for the first half minute of load. That is open.
Whether the changes moved the write p99 at 20,000/s was not timed.

## What limits the peak

No thread runs all the time, and waits for a core were not measured. The five voters use seven of their eight cores, and the deciding thread runs for 70% of the time. These are µs for a write at the peak, the medians of the second series.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| The leader's request loops | 2.2 | 2.3 |
| Its `decide` | 1.9 | 1.8 |
| Its `apply` | 1.1 | 1.1 |
| Its collector | 0.95 | 0.97 |
| Its `encode` | 0.69 | 0.71 |
| Its `core` | 0.62 | 0.61 |
| A follower's `apply` | 0.64 | 0.68 |
| All five voters | 18.4 | 18.0 |
| The clients' I/O threads | 2.6 | 2.7 |

We had suspected the write classes, bucket totals, blob counts, remembered answers, smaller batches and the client. None stands out in a profile. The notes for bucket totals are the largest, at 8% of a follower's `apply`.
Three times the peer would need about 11 µs in all, so no single thread's work can close the gap.

## Each change

These are shares of profiles, with all nodes on four cores of a busy machine. Each is far below the spread between runs, so none was timed alone.

| Change | Before | After |
|---|---|---|
| Changes pass by a row cache that holds nothing | 13% of a follower's `apply`. Half of that was prefetching, on followers whose caches had been filled | No sample, on followers that make up no writes |
| A reply gets its era and is timed on its request loop. **Left out**, as it came too late for the release. Commit `22ff14cd` has it | Answering took 21% of `decide` | 15%. The work has only moved |
| An empty table of locks is not probed | 2.5% of `decide` | Not measured |
| One decoded entry supplies many rounds of made-up writes, which have a lower priority. Their last reads end before the cache is emptied | Their own thread took 8% of a core | Not measured |

## Not tried

- **A larger young generation for voters.** The leader's collector takes 10% of a core with 4,096 writes in flight, and 37% with 16,384. It [once looked like a gain](cost-in-memory.md#settings-that-were-tried), but the heap has no room.
- **Applying the leader's own drafts.** It decodes what it has just encoded.
- **Trained caches.** The comparison starts nodes without them, and the compiler still takes up to 13% of a core on a voter at the peak.
