# Had table B slipped since 0.5.0?

**Problem.** Nobody had measured the data-in-memory table since 0.5.0.

**Result. The runs cannot tell.** In five of six, the host kept 3 to 19% of the processors' time from the machine, and both builds then missed 800,000 reads/s. No answer was wrong.

`testing/bench/tables.py DIR number:800000:1 following` ran on a 32-core AMD EPYC virtual machine, with the builds taking turns. The new build is `f4d3b386e`.

| 800,000 reads/s and 20,000 writes/s | 0.5.0 | New |
|---|---|---|
| Time that the host kept | 0%, 19%, 7% | 18%, 16%, 3% |
| Read p99, ms | 8.6, 309, 173 | 403, 367, 142 |
| Failed requests | 0, 0, 0 | 849, 0, 0 |
| The busiest listener's cores | 1.15, 1.50, 1.47 | 1.50, 1.58, 1.46 |
| Ledgerview's lag p99, ms | 125, 230, 264 | 240, 260, 118 |
| Following 20,000 writes/s on one core, when the host kept nothing | 27.4%, 19.4% | 18.8%; one run was cut short by our time limit |

Under like conditions a listener uses the same processor time to within 5%. The host kept time only while this part ran, which uses nearly all 32 cores. The 849 failures were not sorted by kind.

## The surge

`surge.py` ran once, on the new build. Its search saw 300,000 reads/s answered, and then only 239,000 of 450,000 while the listener used 0.74 of its two cores. We did not trace that, and suspect the generator.
So it took 300,000 for the peak, and offered 1.2 million. The listener answered 902,000 a second on 1.82 cores, no read failed after the surge, and the p99 was normal again after 1 s. **There is no valid peak to compare that with.**

## What following costs

The floor of 12% is **missed**, and nothing was changed. These are shares of a one-core listener's `core` thread, which took 16% of a core on a busy machine. Merges come on top.

| Keeping the buffer's keys in order | The rest of the buffer | Decoding | Sessions and totals | Sockets, checks and sleeping |
|---|---|---|---|---|
| 39% | 7% | 7% | 6% | 37% |

Ordering waits for memory: it searches a tree for each random key, already in batches. Leaving it to the first list would only move the cost to the request loops, since the mix lists all the time.
Even with no ordering at all, the share would be about 13%. To reach the floor, both that and [the tick](tick.md) would have to shrink.
