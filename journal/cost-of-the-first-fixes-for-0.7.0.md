# What the first fixes since 0.6.0 cost the mix

**No cost shows in the native mix. The S3 runs say nothing either way.** This compares whole builds, `7bdc70d98` and `24f8b426e`, so no fix was timed alone. The fixes for tenants came later.

Each build ran three times, alternately, on a 32-core AMD EPYC machine with nothing else on it. `up` ran five voters, three listeners and Ledgerview, with three million keys in memory and no TLS.
`bench --steady` offered 20,000 writes/s, beside 200,000 native reads/s for 20 s, and then beside 20,000 S3 reads/s on 300 connections for 12 s. No answer was wrong.

The host withheld much of the processors in four runs of six. "Kept" is the seconds that they waited in all.

| Build | Kept | Native: read p99; write p99, ms | Cores: leader; mean listener; Ledgerview; generator | S3: read p50, ms; failed |
|---|---|---|---|---|
| 0.6.0 | 248 | 6.1; 12.3 | 1.12; 0.70; 0.80; 1.67 | 3.3; 0 |
| 0.6.0 | 762 | 49; 58 | 1.27; 0.92; 0.88; 2.01 | 7,864; 0 |
| 0.6.0 | 968 | 44; 51 | 1.29; 0.94; 0.83; 2.01 | 2,310; 0 |
| With the fixes | 2 | 6.4; 12.6 | 1.16; 0.72; 0.82; 1.71 | 236; 0 |
| With the fixes | 3 | 6.6; 12.4 | 1.15; 0.74; 0.80; 1.66 | 3.8; 0 |
| With the fixes | 739 | 28; 34 | 1.24; 0.83; 0.95; 1.93 | 10,093; 92,330 |

The three calm native runs are within 8% of each other in every column, and the fixes are on the higher side. With one calm run of 0.6.0, a cost of that size is neither shown nor ruled out.

We gave the S3 reads too few connections: 300 with one read in flight each are at their limit at 20,000 a second, so both builds queued.
In the two calm runs with the fixes, the listeners took 1.12 and 1.20 cores there, against 1.00 in 0.6.0's calmest. That needs a proper run.
