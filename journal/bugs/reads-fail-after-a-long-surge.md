# A fifth of reads go on failing after a long surge

- **Kind:** crash or hang
- **State:** fixed; the first run was not repeated at full size
- **Found by:** a model-run benchmark of overload
- **Cases:** none

## How it showed

No answer was wrong. Two faults that give these symptoms are fixed, but we only infer that they caused this run's failures.

Five voters and one two-core listener held 5 million keys on an idle machine, at about `56db2a32` with timing probes added.

    bench --workload overload --keys 5000000 --reads 370000 --writes 20000 --threads 10 --warm-up 15 --seconds 41 --timeline F

The seconds before the surge had no failure. During its 30 s at 2,220,000 reads/s, 1.2 to 1.7 million a second were answered. In each of the six seconds after it, 63,000 to 85,000 of 370,000 reads failed. The run then ended,
so we do not know when that stops. The target is 2 s. Three smaller runs, at 75,000 reads/s with three I/O threads and a slowed listener, had no failure after their surges.

The failures' messages were not kept.

## The fault

While its merges are behind, a listener refuses one read for each ten that it answers. `LoadShedder` refused a read once its credit was ten times that read's work. The credit therefore spent most of its time on the way up to the price
of a batch or a list, far above that of one stat, and nearly every single stat was refused. But a client's I/O thread that has been refused sends one read at a time until one is answered. So while other threads' batches kept up the credit,
it was locked out: its pause grew to 100 ms, and its `LoadShedding` failed what waited. Two of ten threads in that state would make a fifth.

Now every refusal waits for the highest price since the credit was last empty, and pays only its own. The share of work that is refused has the same bound. In `LoadShedderTest`, 98% of single stats among lists were refused, and now under 10% are.

Scratch builds whose listener always took its merges to be behind showed it on real processes, with no surge. One voter and one listener took 40,000 reads/s from six I/O threads for 12 s, on a busy machine. One run each:

| | Reads that failed | Their message | The p99 |
|---|---|---|---|
| Before | 277,623, or 58% | Reads are arriving faster than the nodes can answer them | |
| After | 0 | | 17 ms |

## A second fault

A client went on shedding for as long as any read waited 100 ms. A refused read has already spent a round trip, so a distant listener that refused a few kept that going with no backlog.
`LoadShedding` now also ends after a second in which the nodes kept emptying the queue. In `SeededOutagesTest`, 2 of 24 seeds failed reads after the surge, 23 and 57 of them, and now none does.
If an overload does go on, reads can again wait a second before shedding starts anew.

## What else we considered

- **Refusing whenever the credit is positive, and going into debt,** also ignores a read's size. It was not built, since a light load would lose the second of two batches that came together.
- **`ReadAllowance`** paces only voters, and clients wait for a listener that refuses for load. **Stepping aside** ends after 100 ms, and refusals for lateness begin at 250. Both were set aside by reading the code, and not by a run.

## What remains

We have not shown that merges were still behind 6 s after that surge. A smaller one did not bring the failures back: with 200,000 keys, 10,000 writes/s and a one-core listener, 60,000 reads/s rose to 360,000 for 30 s, which was
only 1 to 2.6 times what it answered. With the fix and without, no read failed in the ten seconds after it. The p99 of the second of them was 32 and 18 ms, against 19 and 27 just before the surge, on a busy machine.

[A surge of 30 s at four times a slowed listener's peak](../listener-outage.md#the-long-surge) kept 0.88 of the peak, and no read failed after the first second. `OverloadTest` has such a surge in virtual time.

Repeat the first run on an idle machine with `testing/bench/surge.py`, which keeps the failures' messages and counts the reads at voters.
