# Counting callers, and replacing the authority

## The busiest credentials and buckets

A counter for each bucket would be 40,000 series a node, and a hash lookup in each read. `BusiestNames` keeps 128 counters by the Space-Saving
algorithm, and feeds them a random sample. A fixed rate would show nothing on a quiet node, so each window of 10 s starts by counting
everything, and halves its sample after every 1,024. At 400,000 requests a second that is about 12,000 samples a window. It reports only what a
name has counted itself, and not what it inherited, so a quiet name is never blamed. Every 128th read would fall in step with a caller's loop,
so the samples here and for the latency histograms are random.

In a plain loop over 4,096 buckets, the two counts and the timing together took 11 to 13 ns of processor time a request, once compiled,
with the sampled work included. They have not been compared in a whole benchmark.

## The authority

Cross-signing would save a step, but every HTTPS client would have to build the right path, and a company's authority may not be
allowed to sign another. Three steps with a bundle in `ca.pem` need only that each step's files accept their neighbours'.

A company's root is never put in `ca.pem`. A certificate's subject gives its role, so anyone who could get any certificate under that root
with the right subject would be an admin. Nodes trust the intermediate alone, send the chain for HTTPS clients, and refuse a certificate that names another cluster.

That broke HTTPS clients that were given `ca.pem`, as the manual first said: OpenSSL accepts no path that stops at an intermediate unless asked to. curl asks,
and the test trusted the root itself, so neither showed it. HAProxy marked every listener down and sent all listings to Quarry, and the AWS CLI failed. So each
step also writes `https-ca.pem`, with the roots, and a chain that lacks its root is refused.

## Details that the manual leaves out

These held for 0.6.0.

### Monitoring: the status page

The page refreshes every second, and its banner says what is wrong. It shows a listener as behind when its last report is over 10,000 entries old.

### Monitoring: status

The busiest callers are sampled above about 100 requests a second, so one with under 1% may be missed. A batch is one request, and a write counts only at the leader. A tenant sees neither list, and 0 for `keys`, in metrics too.

Only the leader reliably reports a voter's `reachable`, `verified`, `joining` and `matchIndex`. A voter that [makes no progress](../docs/concepts/failover.md#voters-that-answer-and-do-not-work) is not `reachable`, and `joining` is also briefly true during a removal.

### Monitoring: metrics

| Metric | Meaning |
|---|---|
| `check_step_seconds` | A check's waits for the `answer`, for its `entry`, and to `apply` that. The rest of `check_seconds` is mostly the wait for a check to start. |

### Monitoring: prometheus and Grafana

Prometheus finds listeners by asking two voters for `/v1/targets`, and keeps a voter's last list while that voter is not ready. A dead or retired listener stays listed for ten minutes, so that its alerts can fire.

### Runbook: back up and restore

A backup runs under traffic, and holds the namespace at the index where its scan ended. It never replaces a file or object, and writes none if the copy differs from the log's count and digest, which means that a node's store is damaged.
If it is interrupted, run it again. It resumes while the log reaches back far enough, but once it has begun the final file, only within ten minutes.

### Runbook: undo a mass delete

| If | Then |
|---|---|
| A client writes or deletes a key after step 2. | The key keeps its newer object, or stays deleted. |

- The export is from before the migration. The import stores nothing. Repeat from step 3, or from step 2 if a node of 0.5.0 led or fed the archive. While one still does, check step 3 yourself, and add `--revive` and `--as-of` with the present time.

### Runbook: restore a backup

If `restore` is interrupted, run it again. To redo it, or if the voters started too early, stop them all, move their data folders away, and delete any start mark that `restore` names.
That begins another [history](../docs/concepts/histories.md), which refuses the first attempt's listeners, cursors and views. For a local cluster, run `restore FILE --dir D` and then `up --dir D`.

### Runbook: a clock is wrong

Run `quarry-meta reset-time`, which needs a majority of the clocks to agree. It prints `Confirmed the time ...` or `Set the log's time from ... to ...`. Add `--were-right` if `status` offers it and the clocks were right for as long as it says.

3. If it prints `Billing periods from ... to ... are not exact`, they closed too early, and their time is measured again.

### Runbook: most of the voters are lost

Within the [history](../docs/concepts/histories.md) that you want, choose the highest **term**, and then the highest **index**, since a longer log of a lower term holds discarded entries. On a tie, choose a listener, whose entries are all committed.

When you undo a mass delete:

| If | Then |
|---|---|
| The deletes are from two buckets of one name. | The export refuses, and says how to choose one. |
| The objects no longer fit the quota. | Raise it, and import again. |
| The log's time was stuck. | Replace `--time` with `--index`, and give an `--until` after the reset. |
| The archive has a later gap. | The export refuses. Wait for the base after the gap, make sure that none of these keys or their locations was written during it, and add `--across-gaps`. |
| The export is from before the migration. | The import stores nothing. Repeat from step 3. For an archive that a node of 0.5.0 fed, see [the changelog](../CHANGELOG.md#changes-that-need-a-step-in-060). |
| The bucket was removed, and its name has been used again. | The objects enter the new bucket only if it has the same owner, quotas, settings and `countBlobs`. If it is meant to take them, set those with `update-bucket`. |
