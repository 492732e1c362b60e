# The last histories of 0.4.0

This check is model-labelled, by a model that wrote none of the code under test. It recorded what clients sent and got back while nodes failed, and compared the record with each promise.
It found no lost write and no wrong answer. It found two faults of the rolling upgrade, and both are fixed:
[a stopping voter dropped HTTP requests](bugs/stopping-voter-drops-requests.md), and [`upgrade` called a listener old that had just moved](bugs/upgrade-calls-moved-listener-old.md).
[A repeat after the last fixes](#after-the-last-fixes) found an open fault of the client, and one of the fault rig.

## The promises, and what checked them

The fault rig takes the change stream as the order of writes. It leaves out the proxy and S3 over TLS, records no outcomes for uploads, copies or quotas, and its short timeouts fail calls on purpose.
We considered extending the outside rig for 0.2.0, but it knows nothing of format level 3. So [testing/history](../testing/history) is a second recorder.
Each key there has one writer, so the acknowledgements alone give its value at every index, and the change stream is one more thing to check.
Its five voters and four listeners use TLS, each in a network namespace, and its Java calls have the default timeout.

| Promise of the requirements or the manual | Fault rig | Second recorder |
|---|---|---|
| P1: an acknowledged write survives a minority, and listeners block no write | Yes | Yes, also with every listener dead or cut off |
| P2: a default read reflects every earlier write | Java, JSON, S3 | Those and the proxy |
| P3: a stale read keeps its bound, and a session never goes back | Yes | Java |
| P4: a view equals the log at its index | Views, periods, bills, exports | `bucket_usage`, and `ledgerview verify` at the end |
| P5: a node that is cut off or lags refuses reads | Yes | Yes |
| P6: a kill, pause, cut, old disk or empty disk costs no right answer | Yes | Yes |
| P7: a retried write happens once, and a refused one never | Yes, with the rule for 504 | Yes |
| The change stream has no gap or repeat, and a right `before` | Yes | Java |
| A batch across buckets, a copy and an upload's completion are atomic | By invariants | Each outcome and effect |
| Quotas and totals are exact | By invariants, with racing writers | Each refusal by an object quota is predicted |
| A blob is freed once, and never while in use | Yes | No |
| Globs, summaries, pins and a pin's ranges are exact at one index | Yes | Yes |
| Backups, restores and imports are exact | With `--operators` | No |
| A listener behind the log catches up under load | Yes | Yes |
| Routing by key range breaks no guarantee | With `--ranges` | Yes, while ranges split |
| A rolling upgrade fails no call, and 0.3.0's client keeps working | Right answers only | Yes |
| The service takes 20,000 writes/s | No | Yes |

These runs did not check P8, P9, credentials, wrong clocks, full or stalled disks, PostgreSQL, the Hadoop connector, or 50 million keys and 1,000 nodes. They did not repeat [the outside cases](outside-cases-on-0.4.0.md).
In a bucket with uploads, the second recorder checks a view's objects exactly, and its bytes only from below.

`ledgerview rebuild --no-wait`, `--if-target-version`, `update-bucket --if-id`, `CheckOp`'s conditions and `ListQuery.escapeGlob` had no test. Each worked at the first try, and now has one.

## The runs

Each ran on `9455ea54`, and again on `fd05af28`, which has both fixes. They had 12 cores of a machine that CI also used, with up to four runs at once, and a load average of up to 310. No checker found a violation.

| Second recorder | Calls on `9455ea54` | Failed | Calls on `fd05af28` | Failed |
|---|---|---|---|---|
| `faults --writes 20000 --reads 2000 --calm 12 --java-options=-Xmx1g` | 2,005,054 | 0 | 1,999,846 | 0 |
| `upgrade` | 556,027 | **1, which fails the run** | 657,740 | 0 |
| `upgrade-faults` | 672,578 | 0, but **`upgrade` was refused** | 798,710 | 4 |
| `ranges --writes 3000 --reads 12000 --location-bytes 600 --memory 24MiB` | 2,586,631 | 1 | 1,359,334 | 0 |

- The first run's median second had 20,042 and 20,021 acknowledged writes. Over all faults the means were 18,957 and 18,514.
- The four failures under faults were HTTP writes in flight when two nodes were killed. At format level 2 they have no id, so the caller cannot retry them.
- The first `ranges` run's failure was a read under a pin whose listener was killed.
- An HTTP caller turns to another node when that is safe, as a load balancer would, and such a call has not failed. Nor has a probe, which asks one node once.

| Fault rig: operations, and faults | `9455ea54` | `fd05af28` |
|---|---|---|
| Any fault, with `--operators`, seed 46 | 192,678, 19 | 116,013, 11 |
| `--large --ranges`, seed 47 | 268,798, 11 | 252,104, 11 |
| `--upgrade-from`, seed 48 | 184,441, 18 | 175,066, 16 |
| Failovers, held writes and dead listeners, seed 49 | 281,708, 16 | 77,480, 6 |

After each run, the second recorder plants 14 to 20 lies in a copy of the history's start, one at a time, and every one was caught in these runs.
They include a stale or short listing on each interface, a lost write, a refused write that happened, part of a batch, an ignored quota, a gap, a repeat and a view that counts twice.

## Changes of the recorder after a failure

- **The calm upgrade takes a voter out of the HTTP callers' list 2 s before it stops,** as the corrected runbook says. The stopping voter runs 0.3.0, so no fix could help. Listeners stay in the list, and still no call may fail.
- **The first `ranges` run on `fd05af28` ended early.** A failover took 2 s at a load average of 130, and the client [shed](../docs/guides/client.md#overload) at least 2,262 reads.
  One was the stream's, and the recorder took that for fatal. The 1,539,918 calls before it have no violation. It now counts the failure and reads on.
- **That change hung the second run at its end,** because the recorder now waited for the stream's calls to stop. That history was not checked. The table has the third run, which had the cores to itself but for CI.
- In rehearsals, the recorder first dropped every change by a wrong test of its kind, which gave 64,351 false alarms and hid one planted lie. It then began uploads while 0.3.0's client read the stream, which rightly refused.
  Five other rehearsals passed, with one write in doubt and one lost pin, both at a kill.

## Pauses of over 10 s

The second recorder saw none. Its longest was 9.9 s, for the proxy while every listener restarted with no Quarry behind it. Java reads paused for at most 1.5 s.

The fault rig's writes paused that long 13 times, and twice more in a rehearsal.

- **Thirteen pauses, of 11 to 43 s, lacked a majority,** after kills, stops, and old or wrong disks. A JVM took up to 15 s to listen on these cores. In the rehearsal, on four cores, one began 6 s before its fault, amid elections.
- **Two, of 10.4 and 13.7 s, seemed to have no fault.** The leader logged ticks and answered checks, but decided nothing, and we first suspected the write path's locks.
  The cause was the fault `held-writes`, which cuts clients off from the leader for over 6 s before the rig records its start.

Twice the rig took about a minute to become whole, because checkpoints of 14 MB took 35 and 44 s to copy from a voter. Writes went on meanwhile.
The likely cause is `BackgroundSendRate`, which pauses and falls to 1 MiB/s when round trips lengthen, as they do on starved cores. We did not confirm that.

## After the last fixes

All eight runs were repeated once on `9efc0823`, on the same 12 cores, beside CI and the outside cases. Seven passed, and one failed. None showed a lost write or a wrong answer.

| Second recorder | Calls | Failed | Violations | Planted lies caught |
|---|---|---|---|---|
| `faults`, with a median of 20,000 writes/s and a mean of 18,783 | 2,057,888 | 0 | 0 | 19 of 19 |
| `upgrade` | 639,972 | 0 | 0 | 14 of 14 |
| `upgrade-faults` | 781,752 | 3 | 0 | 14 of 14 |
| `ranges` | 2,573,730 | **15,029** | 0 | 19 of 19 |

The three were JSON writes in flight at a kill. All 15,029 followed the kill of every listener, and 2,764 of them were writes: [queued reads took the client's room for writes](bugs/queued-reads-shut-out-writes.md).
The recorder allows failed calls under faults, so that run passed, though P1 says that a listener's failure blocks no write.
The proxy paused for 10.0 and 10.7 s while every listener was down. No other interface paused for over 3.6 s.

| Fault rig | Operations | Faults | Result |
|---|---|---|---|
| Any fault, with `--operators`, seed 46 | 170,273 | 17 | Passed |
| `--large --ranges`, seed 47 | 157,335 | 6 | Passed |
| `--upgrade-from`, seed 48 | 210,288 | 19 | **Failed, with two violations of exact exports** |
| Failovers, held writes and dead listeners, seed 49 | 87,170 | 6 | Passed, but drew no kill of listeners |

Its writes paused six times for 10 to 44 s. Five pauses overlap faults of most voters. The other began 8 s before `held-writes` was recorded, like the two above. We did not read the nodes' logs for them.

### The failed run

After the upgrade, both tries of `export --deleted` were refused, because a deleted key had the location of a live key in another bucket.
The refusals were right. The rig runs one workload before the upgrade and one after, and both draw their locations from the same seed.
Of the second's 32,091 locations, 27,970 were also the first's, and the histories have acknowledged puts for both named pairs. The export's check is newer than the earlier runs.

"Give each of the fault rig's workloads its own locations" starts each location with a hash of the workload's first bucket. It changes no seed, random draw or checker.
With it, seed 48 ran once and passed, with 345,202 operations and 37 faults, and no other recording beside it. All three exports of deleted objects after the upgrade were exact.
Passing `--shared-locations keep` would also have worked, but the rig would then no longer test the default.
