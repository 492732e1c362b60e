# A fifth of reads go on failing after a long surge

**Open.** No answer was wrong. There is no test yet, and the cause is not known.

Five voters and one two-core listener held 5 million keys on an idle machine, at about `56db2a32` with timing probes added.

    bench --workload overload --keys 5000000 --reads 370000 --writes 20000 --threads 10 --warm-up 15 --seconds 41 --timeline F

The seconds before the surge had no failure. During its 30 s at 2,220,000 reads/s, 1.2 to 1.7 million a second were answered. In each of the six seconds after it, 63,000 to 85,000 of 370,000 reads failed. The run then ended,
so we do not know when that stops. The target is 2 s. Three smaller runs, at 75,000 reads/s with three I/O threads and a slowed listener, had no failure after their surges.

The failures' messages were not kept. Two guesses:

- The listener's merges were behind, so it refused a share of reads. The client then avoids the only listener for a while, and its `LoadShedding`, which is still on, fails whatever waits 100 ms.
- Two of the ten I/O threads did not recover, which would also make a fifth.
