# The independent cases on 0.4.0

The 157 model-written cases, which are kept outside this repository, ran once at `46753e73`. That commit has the bug fixes, the batched read path, the new run format and the new fills, but not the later work on routing, overload or small clients.
150 held in that run. The five newest also held with `--control`, which was not run for the rest.

| The other seven | Result |
|---|---|
| `trust-disk-on-old-copy-loses-writes` | Still shows. It has no listener that could contradict the operator, so it is now [an assumption](assumptions.md) |
| `crash-looping-mirror-raises-no-alert` | It needs 420 s, and we had allowed each case 300. It held with the usual limit |
| `conversion-without-progress-file-loses-keys` | Did not set up, since the listener no longer converted as the case expects. It held once it was adapted |
| `level-1-removed-voter-revives-old-log`, `old-listener-lists-records-as-whole`, `level-1-revocation-lost-with-leader`, `upgrade-accepted-with-voter-down` | No longer apply. They need 0.1.0 to run beside this release, or a cluster that serves at level 1 |

`testing/cases/adapted-for-0.4.0.patch` has the changes that the cases needed. Apply it to a copy of them with `patch -p1`, and delete it once they include it.

- The billing rigs made time pass by stepping every wall clock, which [now counts as a fault](clock-steps.md). They move the monotonic clocks too.
- The proxy's case marks its buckets as complete.
- One case reads a page that has moved.
- The conversion's case gives its voter one core.

Eight of the adapted billing cases were run on 0.2.0, and still show there. Nobody but their adapters has checked the changes.

## A second run

All 157 ran again at `6d1b077f`, with the same patch and without `--control`. That commit has the routing, the small clients, the bulk load, quotas, copies and uploads.
152 held. The other five are the assumption and the four that no longer apply, above. One of the 152 first failed to set up, because we had left it a Java 17 to compile with.

## The frozen commit

All 157 ran once at `9455ea54`, from a fresh clone, six at a time on eight shared cores. The machine's load average was between 45 and 306. Later fixes were not in this run.
152 held, and the same five did not. The five newest also held with `--control`. `./quarry-meta demo` checked 524,325 answers with none wrong or failed, and the tutorial worked from `up` to the restart.

| Case | Result | Cause |
|---|---|---|
| `trust-disk-on-old-copy-loses-writes` | Shows | The assumption. Its control holds |
| `level-1-removed-voter-revives-old-log` | No longer applies | The cluster goes to level 2 by itself, and one voter of two then cannot remove the other |
| `old-listener-lists-records-as-whole` | No longer applies | The voter refuses the listener of 0.1.0, which never becomes ready |
| `level-1-revocation-lost-with-leader` | No longer applies | This release's command refuses the voters of 0.1.0 |
| `upgrade-accepted-with-voter-down` | Did not set up, and is replaced | A voter refuses to start beside 0.1.0 |

We were wrong to say that the last one no longer applies, since its promise stands. The patch now starts it on `PREVIOUS_QUARRY_META`, and fails it on any change of level.
From 0.3.0 it holds, with `--control` too. From 0.1.0 to 0.2.0 it still shows. [A later review](review-of-the-release-candidate.md#the-last-two-fixes) found it as strict.

Some cases hold without proving much, so we read why.

| Case | What its verdict hides |
|---|---|
| `deleted-objects-fill-listener-disk` | Two of its 20 lists got no answer. That was [a bug, since fixed](bugs/disk-read-is-never-submitted.md) |
| `flipped-bit-deletes-the-cold-log` | The cold log is kept and served, but the archive still has a gap where the damaged log was, [as the fix says](bugs/damaged-log-deletes-the-cold-log.md) |
| `restored-founder-forks-log`, `removed-founder-serves-second-cluster` | They end when growth is refused. With `--no-old-images`, both controls hold |
| `copied-voter-runs-beside-original` | The copy is refused for want of `--moved`. With that flag, the control's copy is refused as already running |
| `bare-index-goes-on-in-restored-log` | It gets 400 for want of `trustIndex`. The control's cursor gets `WrongCluster` |

## After the last fixes

All 157 ran once at `cf80fb55`, which has the code of `9efc0823`, from a fresh clone and six at a time on eight shared cores. 152 held.
`deleted-objects-fill-listener-disk` now answers 20 of 20 lists, and the replaced `upgrade-accepted-with-voter-down` holds.
The five newest also held with `--control`. `./quarry-meta demo` checked 525,263 answers, with none wrong or failed.

| The other five | Result |
|---|---|
| `trust-disk-on-old-copy-loses-writes` | Still shows, and is the assumption |
| `level-1-removed-voter-revives-old-log`, `old-listener-lists-records-as-whole`, `level-1-revocation-lost-with-leader` | Did not set up, and no longer apply |
| `client-hangs-up-on-reply-that-is-arriving` | Did not set up, which is new |

That case's first write, to a new cluster, got 503 with `the write reached the leader too late`. This is the refusal of an HTTP write that misses [its deadline of 3.5 s](../docs/concepts/retries.md#writes-whose-outcome-is-unknown), and the case does not retry.
The likely cause is starved cores, since we had just added the controls and the demo to them. We did not confirm that from the node's log. We ran the case once more so that it reached its check, and it held.
