# The last histories of 0.4.0

This check is model-labelled, by a model that wrote none of the code under test. It recorded what clients sent and got back while nodes failed, and compared the record with each promise.
It found no lost write and no wrong answer. It found two faults of the rolling upgrade, and both are fixed:
[a stopping voter dropped HTTP requests](bugs/stopping-voter-drops-requests.md), and [`upgrade` called a listener old that had just moved](bugs/upgrade-calls-moved-listener-old.md).

## The promises, and what checked them

The fault rig takes the change stream as the order of writes. It leaves out the proxy and S3 over TLS, records no outcomes for uploads, copies or quotas, and its short timeouts fail calls on purpose.
We considered extending the outside rig for 0.2.0, but it knows nothing of format level 3. So [testing/history](../testing/history) is a second recorder.
Each key there has one writer, so the acknowledgements alone give its value at every index, and the change stream is one more thing to check.
Its five voters and four listeners use TLS, each in a network namespace, and its Java calls have the default timeout.

| Promise of the brief or the manual | Fault rig | Second recorder |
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
