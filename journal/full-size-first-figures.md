# The first figures at full size

`testing/bench/full_size.py FOLDER reads` ran three times on each of 0.5.0 (`d8d6d1de`) and `5920ac64f`, alternately, on an idle 32-core machine with 50 million keys. No answer was wrong.
The host kept 0.5% and 0.3% of the processors' time from the first pair, and none from the others. This measures [merging less](merging-less.md), [waiting in batches](waiting-in-batches.md), [the row cache](rows-and-hints.md) and [the lone path](lone-requests.md) together, and none alone.

| Every run, in order | 0.5.0 | `5920ac64f` | Floor, scaled by 0.5.0's median |
|---|---|---|---|
| Lone callers, thousand reads/s within 10 ms | 10, 20, 25 | 20, 30, 20 | 30: missed in two |
| Their peak | 27.2, 38.4, 36.6 | 38.0, 50.2, 44.4 | |
| µs a read at that peak | 73, 52, 54 | 53, 40, 45 | |
| Refused a second at that peak | 388, 535, 600 | 0, 0, 0 | |
| All keys, batched | 20, 30, 30 | 40, 30, 50 | 37.5: missed in one |
| Own twentieth | 90, 90, 90 | 90, 60, 90 | 180: missed |
| Its disk pages a read | 0.04, 0.04, 0.04 | 0.11, 0.16, 0.15 | |
| `engines` | 4, 6, 6 | 11, 11, 11 | 10.5: met |
| Bytes that merges write for a write | 1,416, 1,554, 1,551 | 766, 881, 830 | 775: missed in two |
| Their share of a core | 0.30, 0.30, 0.29 | 0.18, 0.18, 0.16 | 0.15: missed |
| Bytes of disk for a key, with no audit running | 60.3, 61.8, 63.2 | 64.4, 65.2, 66.2 | 68: met |

## What it says

- **`engines` and the merges gained clearly.** The ranges of the other rows overlap.
- **The number for lone callers did not move,** although their peak rose by a fifth. At 25,000 reads/s, a little over half the peak, the p99 was 19.5, 7.7 and 23.7 ms. So the limit is still the tail and not the processor, and its cause is not known.
- **Reads of a listener's own ranges got worse in pages,** by three or four times, and took no less time: 13.4 and 14.2 µs at 90,000, against 13.4 to 14.4. We had expected the hints to gain a fifth there.
  Our guess is that the deeper upper levels, or the pinned filters and indexes of all ranges, push the owned rows out of the pool. Turn the pins off first, since they showed no gain by themselves.
- The second run of all keys missed 40,000 by its write p99 alone, 25.3 ms against 25.
