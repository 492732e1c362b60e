# What the first fixes for 0.5.0 cost

**Problem.** The fixes changed the write path, since [every Java write now carries a deadline](bugs/abandoned-native-write-overwrites-a-later-one.md), and they touched S3 reads.

**Result.** There seems to be a small cost. With the mix, the median read p99 rose from 4.2 to 4.6 ms and the write p99 from 12.5 to 13.2 ms, and voters and listeners used about a tenth more processor time.
The peak write rate and S3 reads show no difference beyond the spread between runs. No answer was wrong.

## Figures

0.4.0 (`3c1a5f89`) and `c0f4c562` took turns, three times each and 0.4.0 first, on an otherwise idle 32-core AMD EPYC virtual machine.
Each run had a new cluster of five voters, three listeners and Ledgerview, with 2 million keys, and used its own build's client. Each step was timed for 15 s.

| Step | | 0.4.0 | `c0f4c562` | Ratio of medians |
|---|---|---|---|---|
| 100,000 native reads/s and 20,000 writes/s | Read p50, ms | 1.28, 1.22, 1.26 | 1.32, 1.28, 1.46 | 1.05 |
| | Read p99, ms | 4.29, 4.22, 4.06 | 4.86, 4.35, 4.61 | 1.09 |
| | Write p50, ms | 5.50, 5.47, 5.60 | 5.63, 5.60, 5.82 | 1.02 |
| | Write p99, ms | 12.4, 12.5, 12.9 | 13.2, 12.7, 15.4 | 1.06 |
| | Ledgerview's lag, p99, ms | 53, 62, 62 | 52, 52, 72 | 0.84 |
| | Cores, all voters | 3.08, 2.93, 3.56 | 3.42, 3.41, 3.59 | 1.11 |
| | Cores, all listeners | 1.46, 1.45, 1.51 | 1.62, 1.51, 1.67 | 1.11 |
| | Cores, the generator | 1.03, 1.03, 1.04 | 1.06, 1.03, 1.14 | 1.03 |
| 10,000 S3 reads/s at one listener, and 2,000 writes/s | Read p50, ms | 2.30, 2.35, 2.34 | 2.30, 2.35, 2.38 | 1.01 |
| | Read p99, ms | 7.2, 15.2, 8.1 | 6.3, 14.8, 26.0 | 1.83 |
| | Write p99, ms | 5.7, 6.0, 6.9 | 5.8, 6.1, 8.0 | 1.01 |
| | Cores, that listener | 0.75, 0.78, 0.77 | 0.74, 0.80, 0.84 | 1.04 |
| 250,000 writes/s offered, and 1,000 reads/s | Thousands of writes/s done | 184, 183, 173 | 180, 180, 163 | 0.98 |
| | Thousands of failed requests | 988, 1,005, 1,153 | 1,059, 1,044, 1,310 | 1.05 |
| | Write p50, ms | 420, 545, 827 | 465, 778, 569 | 1.05 |
| | Read p99, ms | 23.6, 25.7, 24.4 | 25.2, 27.6, 29.4 | 1.13 |
| | Cores, all voters | 7.57, 7.23, 7.37 | 7.44, 7.67, 7.68 | 1.04 |
| The whole run | Processor time, s | 1,120, 1,016, 1,076 | 1,045, 1,066, 1,112 | 0.99 |
| | Waits for the host's processors, s | 0.6, 0.5, 0.8 | 0.5, 1.1, 3.0 | 1.75 |

In the first two steps, both builds kept up with the rates, and no request failed.

## What they show, and what they do not

- **Native reads are probably a little slower.** Theirs is the only p99 whose ranges do not overlap. Write latency and the nodes' processor time were also higher in each pair. Reads and writes stay well within their limits of 10 and 25 ms.
- **The cause is not known.** No fix was timed alone, and nothing was profiled. Three short runs give only a rough size, and the new build always ran second. Its third run, the worst in most rows, also waited longest for the host.
- **The S3 tail is unsettled.** The median p99 nearly doubled, but the new build was the faster in two pairs of three. It missed 10 ms twice, and 0.4.0 once. Eight seconds of warm-up may be too few.
- **The last step was past the peak, not near it.** We guessed its rate from [the comparison's peak](peak-writes.md), which has another load, and guessed too high. Between 26% and 35% of the writes failed in each run, so there is no write p99.
  The step shows throughput under overload. That was 1% to 6% lower in each pair, while 0.4.0's own runs differ by 6%. The kinds of failure were not kept.

## With the fixes to quorums, routing and memory

The same command compared 0.4.0 with `2df9d137`, which also reserves more memory for requests and routes calls differently.

| Step | | 0.4.0 | `2df9d137` | Ratio of medians |
|---|---|---|---|---|
| Native | Read p50, ms | 1.33, 1.15, 2.16 | 1.34, 1.30, 1.64 | 1.01 |
| | Read p99, ms | 4.29, 3.82, 8.38 | 5.02, 5.18, 6.62 | 1.21 |
| | Write p99, ms | 12.9, 11.5, 19.1 | 14.2, 12.2, 22.8 | 1.10 |
| S3 | Read p99, ms | 23.2, 7.3, 43.5 | 6.8, 46.6, 12.3 | 0.53 |
| Overload | Thousands of writes/s done | 179, 180, 144 | 182, 157, 166 | 0.93 |
| The whole run | Processor time, s | 1,150, 1,016, 1,106 | 1,091, 1,052, 1,134 | 0.99 |
| | Waits for the host's processors, s | 1.4, 0.5, 185 | 0.4, 85.5, 45.8 | |

The host was crowded during the last three runs, so only the first pair is clean. There the read p99 rose by 17%, and the write p99 by 10%.
No answer was wrong, and nothing failed in the first two steps. A sole voter's two extra syncs were not timed.

## With the fixes to blobs, retries and clocks

| Step | | 0.4.0 | `7c0e988a` | Ratio of medians |
|---|---|---|---|---|
| Native | Read p50, ms | 2.03, 1.30, 1.24 | 1.27, 1.33, 1.37 | 1.02 |
| | Read p99, ms | 10.4, 4.54, 4.19 | 4.61, 4.35, 5.60 | 1.01 |
| | Write p99, ms | 22.1, 13.2, 12.2 | 12.4, 12.7, 16.5 | 0.96 |
| | Ledgerview's lag, p99, ms | 83, 62, 62 | 52, 73, 103 | 1.17 |
| S3 | Read p50, ms | 2.45, 2.32, 2.32 | 2.29, 2.50, 2.35 | 1.01 |
| | Read p99, ms | 20.6, 5.3, 29.7 | 8.1, 249, 35.6 | 1.73 |
| Overload | Thousands of writes/s done | 190, 169, 184 | 171, 177, 178 | 0.96 |
| | Read p99, ms | 24.2, 22.5, 23.6 | 29.6, 28.3, 27.5 | 1.20 |
| The whole run | Processor time, s | 1,203, 1,057, 1,015 | 1,081, 1,123, 1,079 | 1.02 |
| | Waits for the host's processors, s | 139, 0.7, 0.6 | 19, 0.8, 0.6 | |

The host was crowded in the first pair, which flatters the new build's medians. In the two clean pairs it used 6% more processor time.
The S3 tail of 249 ms came on a quiet host, and is unexplained. Reads under an overload of writes were slower in every pair.
No answer was wrong, and nothing failed in the first two steps. This load has no counted blobs, tenants or S3 writes, where these fixes do most of their extra work.

## With the fixes to deferred frees, rescues and sealed evidence

| Step | | 0.4.0 | `08f19b25` | Ratio of medians |
|---|---|---|---|---|
| Native | Read p50, ms | 1.45, 1.32, 1.17 | 1.39, 1.25, 1.26 | 0.95 |
| | Read p99, ms | 4.54, 4.00, 3.76 | 5.34, 4.38, 4.51 | 1.13 |
| | Write p99, ms | 14.1, 12.7, 11.8 | 14.1, 12.2, 15.2 | 1.11 |
| | Ledgerview's lag, p99, ms | 64, 53, 52 | 217, 72, 103 | 1.95 |
| S3 | Read p50, ms | 2.46, 2.34, 2.26 | 2.32, 2.43, 2.34 | 1.00 |
| | Read p99, ms | 68.6, 6.8, 5.5 | 5.0, 164, 6.6 | 0.97 |
| Overload | Thousands of writes/s done | 174, 175, 192 | 169, 170, 158 | 0.97 |
| | Read p99, ms | 24.3, 24.4, 22.9 | 24.3, 25.1, 23.0 | 1.00 |
| The whole run | Processor time, s | 1,193, 1,071, 989 | 1,095, 1,069, 1,051 | 1.00 |
| | Waits for the host's processors, s | 2.2, 0.4, 0.4 | 0.9, 0.4, 0.7 | |

The host was quiet. The native read p99 and Ledgerview's lag were higher in every pair. We guess that the lag comes from checking the evidence at each commit, but did not time that alone.
The S3 tail has now had a second outlier, and 0.4.0 had a smaller one. No answer was wrong, and nothing failed in the first two steps. The load still has no counted blobs or long hexadecimal keys.

## At `ba944c03`

The native step again, by the same method. The first pair's host was crowded.

| Measure | 0.4.0 | `ba944c03` |
|---|---|---|
| Read p99, ms | 40.4, 4.8, 4.1 | 14.3, 6.0, 5.1 |
| Write p99, ms | 65.3, 14.4, 12.6 | 23.0, 14.5, 15.3 |
| Ledgerview's lag, p99, ms | 175, 63, 62 | 99, 72, 173 |

## At `d76f5924`

By the same method, after the changes to the client's routing and sessions, to credentials' turns at long replies, and to the log's segments.

| Step | Measure | 0.4.0 | `d76f5924` |
|---|---|---|---|
| Native | Read p99, ms | 7.3, 4.0, 5.2 | 5.0, 4.1, 4.7 |
| | Write p99, ms | 18.6, 11.9, 14.8 | 15.4, 12.0, 13.4 |
| | Ledgerview's lag, p99, ms | 73, 52, 63 | 73, 52, 186 |
| S3 | Read p50, ms | 3.0, 2.2, 2.4 | 72.2, 2.3, 2.5 |
| | Read p99, ms | 160, 10.7, 98 | 537, 5.6, 116 |
| Overload | Thousands of writes/s done | 154, 184, 185 | 184, 176, 176 |
| The whole run | Waits for the host's processors, s | 178, 1.0, 5.0 | 15.7, 1.3, 1.0 |

The first pair's host was crowded. In the two quiet pairs, 4% fewer writes were done in the overload. In the slowest S3 runs of both commits, the listener that took the calls used almost one whole core. We guess that one thread was saturated.

## Not timed

JSON calls, among them writes with an idempotency key, which now do more work. TLS, the proxy, batches, the Hadoop connector, and data larger than memory.
The peak read rate, and write latency just below the peak. Elections, starts, stops, catch-up and upgrades. Import, backup and restore.

## The command

Run it with bash in a built checkout of each commit. It takes about 105 s.

    export AWS_EC2_METADATA_DISABLED=true AWS_REGION=us-east-1
    t=$(mktemp -d); d=$t/c; k=2000000; rc=0
    ./quarry-meta bench create --dir $d --keys $k || exit 2
    ./quarry-meta up --dir $d --voter-cores 0-9 --listener-cores 10-11:12-13:14-15 --ledgerview-cores 16-17 >$t/up 2>&1 & p=$!
    for i in {1..120}; do [ -e $d/cluster.json ] && break; sleep .5; done
    run() { timeout 70 taskset -c 18-31 ./quarry-meta bench --dir $d --keys $k --seconds 15 --json "${@:2}" >$t/$1 2>&1 || rc=1; }
    run native --warm-up 25 --reads 100000 --writes 20000
    run s3 --warm-up 8 --reads 10000 --writes 2000 --ledgerview none --protocol s3 --endpoint "$(awk '/listener-1 .* S3 /{print $NF}' $t/up)"
    run high --warm-up 3 --reads 1000 --writes 250000 --threads 8 --ledgerview none
    kill $p; wait $p
    for n in native s3 high; do
      echo "== $n"; grep '^Cores used' $t/$n
      grep -oE '"((reads|writes)PerSecond|failed|wrong|(read|write)P(50|99)Ms|ledgerviewLagP99Ms)":[^,]*' $t/$n | tr -d '"' | xargs
      grep -q readsPerSecond $t/$n || tail -c 400 $t/$n
    done
    grep -m1 'model name' /proc/cpuinfo; rm -rf $t; exit $rc
