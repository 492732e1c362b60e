# Keeping `mvn verify` to ten minutes on two cores

## The problem

The README's `mvn verify` should take about ten minutes on two cores. Nobody had timed it since the tests of 0.4.0 were added.

## Runs

Each row is one run of `taskset -c A,B mvn -o -B verify` in a fresh clone, without PostgreSQL. The libraries were already downloaded, and the machine's other 30 cores were busy. All three runs passed.

| Build | Wall time | CPU time | Simulator's tests | Acceptance tests |
|---|---|---|---|---|
| `70b53762` | 11:32 | 21:50 | 370 s | 327 s |
| 100 seeds in place of 500, and two simulator tests tagged `slow` | 11:02 | 20:26 | 261 s | 286 s |
| Fifteen more tests tagged `slow`, in six modules | 10:10 | 18:52 | 253 s | 234 s |

Maven builds two modules at once, and both cores are nearly full. So a test that is taken out saves only about half of its own time.

We expected the first step to save 95 s, and it saved 30. Five hundred seeds took 169 s, but a hundred still took 64. The likely reason is that the first seeds pay for compiling the simulator's hot code.
Fewer seeds would therefore gain little. `-Pslow` runs the other 400, and CI runs 4,000 as before.

`BootstrapTest`, `BenchTest`, `HiddenRetriesTest` and `ArchitectureTest` take over 30 s each, and stay quick. They cover founding, the main job and retries on real processes, and the design's rules.
We did not try to limit the tests' JVMs to the first compiler. That would leave the code that nodes really run untested.

## What it costs CI

We did not time CI again. In its last run, the lane for modules other than acceptance took under 4 minutes, and the longest lane 16.6, so those modules' tests fit.
The four acceptance tests leave the end of the first phase and are spread over three lanes, so they should not lengthen the whole.

## Two tests hung on two cores

`TransferTest` and `MigrationTest` ran an import in the common fork-join pool, which has one thread on two cores. The import then waited for that pool to decode its rows.
The command itself runs on the main thread, so users do not meet this. Both tests now give the import a thread of its own, and assert the same as before.
