# What the fixes cost in speed

Each bug's file has its own cost. This is the main job, beside 0.2.0 (`971667d1`): five voters, three listeners, Ledgerview on SQLite and the generator, on one otherwise idle machine of 32 cores.
The two builds ran alternately, three times each, with `up` and `bench --keys 1000000 --reads 100000 --writes 20000 --seconds 40`. Peak rates and TLS were not measured.

| p99 in each run (ms) | Reads | Writes | Ledgerview's lag |
|---|---|---|---|
| 0.2.0 | 6.46, 6.75, 5.95 | 10.18, 9.79, 9.54 | Not kept |
| `bafbf3bb` | 6.08, 6.78, 6.46 | 9.54, 10.43, 9.47 | Not kept |
| 0.2.0, in a second series | 6.18, 5.86, 6.27 | 9.98, 9.34, 9.41 | 42, 33, 42 |
| `d3a19ee5` | 6.43, 6.08, 6.40 | 9.60, 9.41, 10.05 | 74, 73, 74 |
| 0.2.0, in a third series | 7.14, 6.91, 6.37 | 10.56, 10.18, 9.79 | 43, 43, 43 |
| `07e55f31` | 7.71, 6.08, 5.98 | 11.46, 9.22, 9.22 | 88, 73, 73 |
| 0.2.0, in a fourth series | 6.72, 6.46, 6.24 | 9.92, 9.79, 9.22 | 42, 36, 42 |
| `d2036d3b`, whose sessions send their era | 6.69, 6.14, 6.37 | 10.05, 9.73, 9.79 | 64, 73, 73 |
| 0.2.0, in a fifth series | 6.46, 6.14, 5.89 | 9.86, 9.28, 9.28 | 42, 34, 33 |
| `707a3db0`, whose write sessions have random ids | 6.27, 6.46, 6.53 | 9.66, 9.79, 9.98 | 73, 73, 74 |

In the second series the read p99 was about 0.2 ms higher in each pair, which is within the spread between runs. No request failed in it, nor in the later ones.
There listeners take reads in turns by credential; with one credential, the runs differ more from each other than the builds do. The worst run also had one gap of 40 ms between writes.
In the fourth, the median of the whole machine's processor time was 3% higher, and in the fifth 5%. Both are within 0.2.0's own range.

Ledgerview's lag nearly doubled, and stays under its target of 100 ms. The likely cause is that [SQLite's checkpoints now hold the write lock](bugs/sqlite-log-trusted-after-failed-sync.md); it was not timed alone.
