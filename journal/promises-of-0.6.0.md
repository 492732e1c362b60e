# The promises of 0.6.0, and what checked them

This review is model-labelled, by a model that wrote none of the product. It recorded what clients sent and got while nodes failed under load, and checked each record.
**No record showed a lost write, or a wrong answer from a node, the proxy or the store. One job did get a wrong answer:** [s3fs hid the proxy's 503s as an empty glob](bugs/glob-of-s3fs-hides-a-failed-listing.md). Stock s3fs still does that.
The runs shared their cores with other work, so no time here is a result.

## The runs

Apply `jobs-under-faults.patch`, `review-of-versions.patch` and then [promises-of-0.6.0.patch](promises-of-0.6.0.patch). That gives `testing/check-promises FOLDER RUN...`, which has each run's command and seed.

| Run | Programs | Faults |
|---|---|---|
| `rate` | Five voters, four listeners and Ledgerview, with TLS. Java, JSON, S3 and HAProxy. It offers 25,000 writes a second, on twelve cores | Eight: leaders and listeners are killed, cut off, paused, and given old and empty disks. All listeners are killed, cut off and stopped |
| `upgrade` | The same, from `d8d6d1de`, with a Java client of each release. All nine nodes go to 0.6.0, back to 0.5.0, and forward again, and then the level is raised | 28 restarts, with ten such faults between them |
| `ranges` | The same, with 90 to 180 MB of locations and 24 MiB for each listener, so reads are routed and wait for the disk | Eight, mostly of listeners |
| `jobs` | The Python package, s3fs, pyarrow, Polars and rclone, through HAProxy and the example store, on a versioned bucket with metadata of up to 1,500 bytes | A listener, the leader, the store and both listeners are each killed and paused. The mark is cleared, and the proxy is killed |
| `spark` | Spark 4.0 with stock S3A and with the connector, and pyarrow, on Parquet, Delta and Iceberg, through HAProxy and the example store | Listeners, the leader and the store are killed and paused in turn, and nodes are emptied |
| `versions` | Eight JSON clients, whose [model](review-of-versions.md) predicts each reply and each freed blob, with long and short records | The leader, the mirror and all nodes are killed. The leader is paused, and the listener emptied |
| `rig` | `faults run --operators --volumes`: over 100 clients, views, bills, the archive, backups and imports | Drawn at random, up to three at once, with power cuts and damaged disks |
| `rig-large` | `faults run --large --ranges` | Drawn likewise |
| `clone` | The archiver and a mirror, beside a listener that has kept [a clone's log](archiver-proves-kept-logs.md) | The voter runs twice from one image, with one start id |

### After the last fixes to the service

Each ran once on `ddf5c570a`, the commit that was frozen for the release, with the same seeds as before, beside a full CI run.

| Run | Record | Wrong | Failed calls | Planted lies caught |
|---|---|---|---|---|
| `rate` | 4,250,373 calls, with 3,800,749 writes | 0 | 1 | 21 of 21 |
| `upgrade` | 2,070,552 calls, with 834,795 writes | 0 | 1 | 19 of 19 |
| `ranges` | 1,066,537 calls, with 507,488 writes | 0 | 1 | 21 of 21 |
| `jobs` | 3,986 answers. 3,034 versions and markers were checked afterwards, and 752 objects uncovered | **1** | 27 reads. 145 writes were in doubt | 5 of 5 |
| `spark` | 1,797 checks, under 12 faults | 0 | 8 | Not repeated |
| `versions` | 28,360 attempts and 4,817 blobs, under 9 faults | 0 | 0 | 2 of 2 |
| `rig` | 177,908 calls and 43 audits of versions, under 20 faults | 0 | Not counted | |
| `rig-large` | 260,235 calls and 92 audits of versions, under 6 faults | 0 | Not counted | |
| `clone` | Three exports and a bucket's total | 0 | | 1 of 1 |
| `./quarry-meta demo`, from a fresh clone | It built, and checked 788,020 answers while its leader was killed | 0 | 0 | |

- **`jobs` failed,** with that one glob of stock s3fs, and was not run again. Its script exits with 0 whatever it finds, so read its counts. In the earlier run, the same fault struck a `find`, which raised.
- A fix for the Python package followed, so its code may be later than this commit. With that fix, on real programs, its `glob` and `walk` raised where the glob had given nothing. `jobs` has not run on it, and stock s3fs is as before.
- **`rate` had a mean of 20,414 writes a second.** Over its 111 s of faults, the mean was 19,793, the median second 20,549 and the worst 2,419. On `a950b5106`, which has the same product code, that mean was 23,443.
- The failures of `rate`, `upgrade` and `ranges` were pinned listings whose listener had been killed. Spark's one was the connector's "list it again", and pyarrow's seven were 503s and timeouts.
- In the two rigs, writes paused for up to 44 and 26 s. Both runs had faults of every voter at once. We did not trace these pauses.

### Before the last fixes

| Run | Commit | Record | Wrong | Failed calls | Planted lies caught |
|---|---|---|---|---|---|
| `rate`, at 22,000 with no warm-up | `7bdc70d98` | 2,701,563 calls, with 2,334,971 writes | 0 | 0 | 21 of 21 |
| `rate`, at 22,000 | `da307a8ce` | 5,264,257 calls, with 4,630,430 writes | 0 | 1 | 19 of 19 |
| `rate` | `a950b5106` | 4,132,953 calls, with 3,717,393 writes | 0 | 0 | 21 of 21 |
| `upgrade` | `7bdc70d98` | 2,096,515 calls, with 840,770 writes | 0 | 7 | 19 of 19 |
| `ranges` | `da307a8ce` | 1,742,937 calls, with 760,225 writes | 0 | 41,735 | 19 of 19 |
| `ranges` | `201c0b315` | 529,279 calls, with 235,628 writes | 0 | 0 | 22 of 22 |
| `jobs` | `da307a8ce` | 5,373 answers. 3,653 versions and markers were checked afterwards, and 907 objects uncovered | 0 | 25 reads. 110 writes were in doubt | 5 of 5 |
| `spark` | `da307a8ce` | 2,703 checks, under 15 faults | 0 | 6 | 2 of 2 |
| `versions` | `da307a8ce` | 24,166 attempts and 4,084 blobs, under 9 faults | 0 | 0 | 2 of 2 |
| `rig` | `da307a8ce` | 123,152 calls, under 17 faults | 0 | Most | |
| `rig-large` | `da307a8ce` | 155,784 calls, under 4 faults | 0 | Not counted | |
| `rig-large` | `201c0b315` | 527,274 calls and 283 audits of versions, under 15 faults | 0 | Not counted | |
| `clone` | `7bdc70d98`, and five times `da307a8ce` | Three exports and a bucket's total | 0 | | 1 of 1 |

- **The third `rate` had a mean of 23,443 writes a second over its 90 s of faults,** and 9,603 in its worst second. **The first two missed 20,000,** on busier cores: the first's mean was 14,836, and the second's 16,793 during its faults.
  The recorder has at most 2,000 writes in flight, and makes up for only 100 ms of a pause. So we raised the offered rate.
- **The first `rig-large` exited with 1.** Every promise held, but it counted no flush or merge. We blamed starved cores. In fact the rig counts lines of a logger, which a change had just renamed. `9b1a13d2b` mended that.
- `rig` ran at a load average of over 100. A JVM took 24 s to listen, and writes paused for 64 s around a power cut of every node.
- The failed calls of `rate` and `upgrade` were pinned listings whose listener had gone. Those of the first `ranges` were reads, nearly all shed by the client on starved cores. No write failed in these three.
- Spark's failures were three of the connector's "list it again". pyarrow's three were a timeout and two 503s from the store.
- The first try of `rate` ended in its set-up, which did not try again after a 503.

## Each promise

The ids are those of [the guarantees](../docs/concepts/guarantees.md#promises). The first five are also the original requirements.

| Promise | How the record is checked | Runs |
|---|---|---|
| P1: an acknowledged write survives a minority's failure | Every later read, and the stream, must have it | `rate`, `upgrade`, `ranges`, both rigs |
| P1: listeners never block writes | No Java write fails while only listeners are harmed, unless the machine stalls | The first three |
| P2: a default read is fresh | Its index covers all that any caller knew when it began, and its rows are those of that index | The first three, both rigs. By times in `jobs` |
| P3: a stale read gives its index, and a session never goes back | Likewise, less its bound | The first three, both rigs |
| P4: a view equals the log up to its index | Ten reads a second against the acknowledged writes, and `ledgerview verify` at the end. The rigs also check periods | The first three, `versions`, both rigs |
| P5: a node that is cut off or lags refuses | Each node is asked directly, and no answer may be over 2 s old | The first three, both rigs |
| P6: a fault never costs a right answer | All of the above, also after old and empty disks | All |
| P7: a retried write takes effect once | Each change in the stream has exactly one call. A repeated key gets the first answer | The first three, `versions`, both rigs |
| P8: a request is carried out as sent | Only for the requests of these loads | |
| P9: no caller exhausts a node | **Not checked** | |
| Listeners never vote or lead | **Not checked directly** | |
| A node behind the log catches up under traffic | Emptied nodes serve again, and their answers are checked | The first three, `spark`, `versions` |
| Batches are atomic, totals exact, and quotas hold | A client that alone writes its buckets predicts each outcome | The first three, `versions`, `rig` |
| The change stream has no gap or repeat | It must equal the acknowledged writes | The first three, both rigs |
| Versions follow S3's rules, and a blob is freed once, after its last version | The model. In `jobs`, each acknowledged version is read back from the store | `versions`, `jobs`, both rigs |
| Jobs get the store's answers through the proxy | Listings are whole, stats fresh, and tables have their rows. **One glob of s3fs was not** | `jobs`, `spark` |
| A listing or total of the Python package or the connector shows one moment | One object keeps moving, and must count once | `jobs`, `spark` |
| A cluster upgrades node by node, and can go back until the level is raised | Both clients' records | `upgrade` |
| Backups, archives, imports and bills are exact | Against the stream at their index | `rig` |
| The archiver and a mirror refuse a clone's kept log | The listener offers it. The archive must have a gap there, and the total must be the true one | `clone` |

### The checkers can fail

| Checker | Planted | Result |
|---|---|---|
| `testing/history` | A short or stale listing on each interface, a wrong record or total, a lost write, a refused write that happened, half a batch, an ignored quota, a gap, a repeat, a session that goes back and a view that counts twice | Each is caught, in a copy of each record's start |
| `jobs` | Three removed markers and two wrong bodies. Each listing is also moved by 3 s | All five are caught, and 2,210 moved listings |
| `spark` | Two objects are removed behind the jobs' backs, in a run of its own | All 81 listings and counts of their folders were called wrong, in all three jobs |
| `versions` | A model that keeps replaced null versions, and a dropped `frees` | Both runs fail |
| `clone` | The archiver of 0.5.0 | It exports the clone's keys, and the case fails |
| The simulator and the rig | The fix of [the long versions' bug](review-of-versions.md#one-write-could-stop-the-cluster-for-good) is taken out | Both wrote only short versions, and now write long ones too. The simulator fails from its second seed on. In the rig every node stops, which is reported |

No lie was planted in the rig's own records. Its checkers' unit tests do that.

### Not covered

- Wrong clocks, PostgreSQL, an archive in a bucket, credentials and revocation, limits on callers, and the Helm chart.
- 50 million keys, and more than nine nodes. `jobs` and `spark` had no partitions, and one proxy, which did not route by key range.
- Versions at the full write rate, or in a store larger than memory, beyond the few of `rig-large`.
- The mirror's going back, which needs a copy of its database. The proxy during the upgrade.
- In `clone`, the billing periods, and a clone's log that a node of 0.5.0 serves.
- Most faults struck once in a run, so a rare race would be missed.

## What got weaker since 0.5.0

This compares the manual with that of `d8d6d1de`: the guarantees, the README and the known issues whole, and the other users' pages by a search for their absolute statements. P1 to P6, P8 and P9 have the same words.

| Subject | 0.5.0 | 0.6.0 |
|---|---|---|
| P7, for an AWS SDK | A write takes effect at most once, and a retry changes nothing | An attempt whose data is in place is applied again, with a new version and time. That can fail another caller's `ifVersion`. Forked workers get 504 in more cases |
| A bucket behind the proxy | Each object has a record | The store may keep no index of its own, and the mark needs a proof. A bucket with a policy or an ACL cannot be marked |
| Upgrades | Node by node from 0.3.0 | Only from 0.5.0 at level 3. Clients of 0.3.0, and at level 4 those of 0.4.0, may only stat and list |
| Programs of 0.5.0 | | At level 4 they are refused new counted locations without a birth token. Any writer of a bucket can enable versioning, which stops their mirrors and archivers |
| Kept logs | An archive or a mirror took a kept log whose eras were right | Only if its hashes lead to a later log. A sound last copy can now be left out, as a reported gap. Logs that 0.4.0 kept are withheld |
| Exact bills, and `--time` | Needed only the voters' clocks | They also need the mirror's or archiver's clock to agree, so one more wrong clock can hold them up |
| `import` | Could write outside a migration, with `--writers-stopped` or `--overwrite` | Needs a migration, unless the bucket has never had a delete. A CSV row needs an etag |
| The proxy | Heads of up to 63 KiB | 31 KiB. With one pass, jobs get about a second of 503s when the last listener dies |
| Java calls during an upgrade | None fails | A pinned read can. That was already so, and `upgrade` showed it |
| Python | | At `ddf5c570a`, the new package inherited [the empty glob](bugs/glob-of-s3fs-hides-a-failed-listing.md) of s3fs |
| A listener's disk | | An aged store takes 5% more |
| Speed | The README led with 600,000 reads a second | That was last measured with 0.4.0. Twenty listeners had a p99 of 17 to 24 ms then, and now have 27 to 46, on busier hosts |

**Six known bugs of 0.5.0 became assumptions,** some after a partial fix. So "no known bug loses data" is in part a change of heading. They are:

- An HTTP retry after 15 minutes or a restore, or with no id, is a second write.
- `bootstrap` can found an empty cluster after every disk is lost.
- A program whose seeds name no history can take another for its own.
- The archive has a gap while the node with the entries is away.
- A hung disk counts as sound for 2 s.
- SQL readers see damaged rows until a mirror's next check.

**The shorter manual no longer states these.** We did not check whether they still hold.

- A JSON retry's answer has the first attempt's log index.
- A node does not begin a write after it has seen the caller close the connection.
- Only the credential that opened a write session can use it.
- A write's outcome is always sent, or else its connection is closed.
- An iterator of the connector holds at most about 33,000 entries.
- At index N, `usage_periods` holds exactly the periods that the entries up to N have closed.
- A stopped mirror empties its `-wal` file.

Three sentences promised more than the runs and the known issues showed, and were corrected: no failed Java call in an upgrade, an archive's moments before its archiver began, and no known loss of data below level 4.

As in 0.5.0, two promises are less than the original requirements. A node that is cut off answers bounded-stale and pinned reads for up to 2 s. And after most voters reboot together, one missing voter stops service until an operator acts.
