# Baseline

Later versions are measured against commit `eac27f8c572748fab9d07a873455eab09d0fb574`, the first on which the demo
passed and 50 million keys were loaded. Nothing in it had been tuned end to end.

    ./quarry-meta up --dir D --voter-cores 0-7 --listener-cores 8-9:10-11:12-13 --ledgerview-cores 14-15
    taskset -c 16-27 ./quarry-meta bench --dir D --keys 50000000 --reads R --writes 20000 --seconds 30 --json

On a 32-core AMD EPYC virtual machine with 125 GiB and one disk. Builds and tests were running on the same cores
(load average 30 to 35), so these tails are worse than on an idle machine. The runs beside the current version, on an
idle one, are in [the figures of release 0.1.0](release-0.1.0-figures.md#50-million-keys-on-one-machine).

Loading took 210 s (239,000 keys/s). A node's folder held 3.6 GiB afterwards, log included.

| R | Read p50 | p99 | p99.9 | Max | Write p99 | Ledgerview lag p99 | Cores per listener | Failed | Wrong |
|---|---|---|---|---|---|---|---|---|---|
| 50,000 | 1.7 ms | 15.5 | 34 | 50 | 21 | 73 | 1.19 | 0 | 0 |
| 100,000 | 2.7 ms | 125 | 229 | 317 | 28 | 264 | 1.47 | 0 | 0 |
| 200,000 | 44 ms | 1,737 | 2,376 | 2,720 | 395 | 516 | 1.92 | 0 | 0 |

No rate kept a p99 of 10 ms. Ledgerview's totals were exact in all three runs.
