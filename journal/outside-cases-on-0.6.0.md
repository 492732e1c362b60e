# The independent cases on 0.6.0

This is a model-labelled review. Its writer wrote none of the product but the one fix below. The model-written cases of earlier releases are kept outside this repository.
All 331 of them ran at `7bdc70d9`, with the nine of 0.5.0's lost data, wrong answers and outages. **One old bug had come back, and is fixed. One of the nine still shows.**
Five or six ran at a time on seven cores, and the machine's load average was between 30 and 150. Most ran once.

| Cases that first showed | In all | Held | Held once adapted or fixed | Depend on timing | Obsolete | Show |
|---|---|---|---|---|---|---|
| On 0.5.0, sections 1 and 3 | 9 | 7 | 1 | | | 1 |
| The same with `--control` | 9 | 8 | 1 | | | |
| On 0.4.0 | 178 | 168 | 4 | 1 | 5 | |
| Earlier | 153 | 149 | 1 | 1 | 1 | 1 |

Second runs, and the controls of older cases, used a build from just before `7a59e654`, with that commit's fix.

## On the release

The release is `ddf5c570`. These runs used a build of `a950b510`, whose product code is the same. Most had four cores at a low priority, beside a full CI run.
The cases nearest to the last changes went first: fills, merges, small heaps, pins, retries, the proxy and revocations.

| Cases that first showed | Run | Held | Otherwise |
|---|---|---|---|
| On 0.5.0, sections 1 and 3 | 9 of 9 | 8 | `archive-cannot-take-first-entries-from-a-kept-log` shows |
| The same with `--control` | 9 of 9 | 9 | |
| On 0.4.0 | 93 of 178 | 93 | |
| Earlier | 45 of 153 | 44 | `upgrade-accepted-with-voter-down` is obsolete |

There was no time for [the other 193](#not-run-again-on-the-release).

## A bug that came back

In `new-listener-follows-a-revoked-voter`, a listener with an old `revoked.txt` starts while only a revoked voter is up. It still gave 404 for an acknowledged key 40 s after its valid seed returned, in three runs of three. The case had held at `da1fa0ca`.

We first suspected the load, and then the day's changes to links between histories. The cause was [letting idle clients sleep](idle-clients.md). The survey of revocations moved into the client's polls, which begin with its first call. A node's client surveys for the whole node, and calls only to forward a write.
The product's tests covered only clients that make calls.

| Option | Verdict |
|---|---|
| Begin every client's polls when it is built | An idle client asks one seed in ten seconds, so a node with five seeds would need a minute. Its polls could also begin to ask for the directory |
| Give every client its timer back | It undoes the gain for clients, which learn of revocations as they call |
| **Give only a node's client a timer, as in 0.5.0** | Chosen, in `7a59e654` |

`RevokedNodeTest.aListenerKeepsAskingASilentSeedForRevocations` fails without it. The case then held twice, and so did its control.

## Cases that show

| Case | Why |
|---|---|
| `archive-cannot-take-first-entries-from-a-kept-log` | It was fixed, and then the archiver began to [refuse a kept log that ends in a gap](archiver-proves-kept-logs.md), as this one does. The archive starts later, and gives no wrong answer. It is now a known issue. With `--bridged`, a second listener has the entries that follow: that form holds, and shows on 0.5.0 |
| `trust-disk-on-old-copy-loses-writes` | [An assumption](assumptions.md) |

## Cases that depend on timing

| Case | Runs |
|---|---|
| `archive-copy-breaks-when-files-expire` | It showed, and then held alone at `bd65d154`. At `da1fa0ca` it showed in three runs of five. It has 4 s after the expiry, and spends them starting commands. In the one failure that was timed, the archiver kept the files for 4.2 s, and the copy took 11.8 s |
| `trained-node-crashes-on-another-processor` | Its set-up failed, since `train` ran out of the 768 MiB of heap that the case gives it while the starved cluster failed its requests. On quieter cores it held |

## Obsolete cases

| Case | What is gone | With 0.5.0 in place of 0.3.0 |
|---|---|---|
| `create-in-a-rolling-upgrade-stops-the-cluster`, `upgrade-accepted-with-voter-down` | A node of 0.3.0 beside a new one | Both hold |
| `one-refused-write-stops-a-clients-other-writes` | A new client of a node of 0.3.0 | Holds |
| `old-mirror-skips-parts-and-bills-stay-wrong` | A mirror of 0.3.0 | Holds |
| `example-sweep-deletes-blobs-it-did-not-name`, `example-store-reads-inline-objects-as-empty` | The earlier example's classes. `ObjectStoreMishapsTest` checks both promises | |

These count as held, but only because their old program is refused: `old-programs-move-loses-a-multipart-object`, `bucket-made-again-lets-an-old-sweep-free-copies`, `old-export-drops-attributes-silently`, `old-import-drops-parts-of-a-new-export`, `old-programs-write-back-erases-attributes` and `old-backup-with-tenant-credential`.
`restored-founder-forks-log` and `removed-founder-serves-second-cluster` end at a refusal too, [as on 0.4.0](outside-cases-on-0.4.0.md).

## What the cases needed

`testing/cases/adapted.patch` has these changes.

- Set-ups send birth tokens, `objectModel` and administrative deadlines. Imports and undos begin a migration, and CSV files have etags.
- Buckets are marked over JSON. The command's proof refuses SeaweedFS, which would end each case of the proxy before its fault.
- `verify-proves-month-that-archive-doubts` gives the mirror and the archiver the voter's wrong clock. Restarting them onto that clock did not set the case up.
- `deposed-leader-confirms-removal-that-never-happens` also asks the added voter who leads. Without that it once found no leader.
- `voter-lead-reports-a-handover-that-failed` polls its cut connections less often. Three runs had lost their leader to a saturated proxy of 3,080 threads, which we first blamed on a late pause.
- `one-refused-batch-stops-a-nodes-http-writes` is narrower. It leaves out its last step, which needs a node that serves below format level 3.
- `zeroed-manifest-sector-drops-a-table` deletes the spare manifest, so that the damaged one is still the only one.
- `conversion-needs-more-than-200-mib` upgrades its voter too.
- `leftover-listener-stops-a-clients-writes` has a third seed. With its own two, the client [refuses, and says why](bare-seeds.md), even after the leftover node has stopped.
- `adopt-bills-the-old-clusters-days-from-the-new-one` repeats `repair` with the `--served-until` that it asks for. It had held with no complete day to compare, and now compares six.

### Can they still fail?

A case that accepts a refusal passes emptily if 0.6.0 refuses it for another reason. We checked that in two ways.

**We ran 31 adapted cases on the release where each first showed, and 27 still show.** The other four cannot be set up there. `invented-etag-makes-files-unreadable` needs that release's connector, which was not built.
`later-inventory-cannot-undelete-an-object`, `undo-makes-a-bucket-without-its-properties` and `undo-drops-owner-and-quota-of-an-empty-bucket` use what 0.4.0 lacks. On 0.6.0 their controls are served, the first two get refusals that name the real cause, and the third gets its buckets back.
Not run on an old release: `conversion-needs-more-than-200-mib`, `batches-of-copies-exhaust-the-leaders-heap`, seven adapted cases from before 0.4.0, and those that changed only through a rig.

**We ran the controls of 54 cases of lost data and wrong answers,** chiefly of imports, undos and upgrades. Fifty held, and three more once adapted. That of `old-programs-move-loses-a-multipart-object` needs a refused program.

## The ported cases

Seven cases of 0.5.0 mark SeaweedFS as complete, so they are tests of the example store now. We read each against its original.

| Original | Test | Verdict |
|---|---|---|
| `gateway-crash-hides-a-commit-for-good` | `ObjectStoreCrashTest` | Stricter: it halts the store at every step |
| `deleting-an-old-version-hides-the-object` | `StoreContractTest` | It had lost the removal of a delete marker. We put that back, and it passes |
| `expired-object-stays-listed`, `tenants-bucket-policy-is-not-applied` | `StoreContractTest` | They pass by a 501, since the example has neither feature. The second original accepts a refusal, and the first has no counterpart in a store without expiry |
| `trinos-listings-never-reach-a-listener`, `slow-listing-of-an-unmigrated-bucket-gets-504` | `StoreContractTest` | As strict |
| `old-versions-are-not-billed` | `VersionTransferTest.oldVersionsAreReportedUntilTheBucketKeepsThem` | Stricter: the import must exit with 4 |

`new-haproxy-leaves-every-read-to-quarry` and `new-haproxy-cannot-verify-listeners` need a newer HAProxy, and were not run.

## Known issues and their tests

Apart from the wrong answers, the known issues have 60 lines, of which 46 have a test that is expected to fail, at least for a part. **The other 14 have none.** The tests with a star are new, and each was seen to fail where it should.
The two wrong answers below format level 4 have new tests in `BlobGuardTest`, and s3fs's wrong answer has no such test. No line turned out to be fixed. The example store's proved narrower, since a sweep frees the blob.

| Line | Test |
|---|---|
| Large reads beside the heaviest batches can exhaust a listener's heap… | `FloodsTest` |
| The proxy, rarely, refuses a valid continuation token from Quarry | `StoreWithOwnIndexTest` |
| A minority of voters that is short of memory stops no… | `IndexMemoryTest` |
| A nearly full disk can still fill during a catch-up or… | `PinAndScanTest`\*. None for a catch-up or a conversion |
| A disk of about 100 MiB refuses new keys early, and… | `SmallDiskTest`, skipped when it shows |
| A voter can overwrite your edit of `node.json` during a change… | `WholeFileTest` |
| On the S3 port, a HEAD's 404 does not name the… | `S3VersionsTest`\* |
| A key whose latest row was imported alone into a versioned… | `S3VersionsTest`, `VersionTransferTest`\* |
| In a versioned bucket, no quota limits delete markers, a full… | `VersionsTest`\*, `WriteWeightTest`\*. None for the scan |
| During a migration, a batch of 1,000 deletes of the largest… | `WriteWeightTest` |
| A listener with a heap of 64 MiB gives a JSON… | `ChangeFeedTest` |
| A sole voter stays down after a bad sector in RocksDB's… | `ManifestRepairTest`\* |
| A mirror whose commits each take over 5 s confirms no… | `WallClockTest`\*. None for the archiver |
| While all listeners restart, reads fail beyond what the followers can… | `ListenerOutageTest` |
| A copy crawls if every source's round trips stay 50 ms… | `BackgroundSendRateTest` |
| Bad sectors keep a node down if they look like a… | `BadSectorsTest` |
| A node on a nearly full disk cannot open its log… | `FileLogTest` |
| A shorter retention frees no archive files while the disk has… | `ArchiveCopyTest` |
| A paused mirror blocks its standby on SQLite, or in rare… | `PostgresTest`, `SqliteFileTest` |
| A corrupt catalog can lower `--prefix-depth`, unless the mirror is started… | `CorruptFileTest` |
| Ledgerview needs a backup if SQLite's schema is corrupt. Billing can… | `CorruptFileTest`, `CorruptPagesTest` |
| Losing disks during a change of voters can stop the cluster… | `GrowthTest` |
| A leader whose links crawl can stop writes for minutes if… | `StalledVotersTest` |
| A crowd of empty listeners waits ten minutes for voters that… | `SparingTest` |
| After every voter loses power, one very slow disk can stop… | `SlowDiskElectionTest` |
| After a power cut, the cluster can wait for a joining… | `CopyingVoterTest`, `NewcomersTest` |
| A JSON or S3 read that is waiting for a listener's… | `FailedNodesTest`. None for the waiting read |
| A listener needs new seeds if every node that it knew… | `MissedChangesTest` |
| A listener of a lost branch can stop the election after… | `CommitEvidenceTest` |
| `--trust-disk` can have no effect on a voter that has taken… | `FirstElectionTest`\* |
| You must create a new cluster again if most voters restart… | `MistakenFoundersTest` |
| A new cluster elects no leader if a voter loses its… | `FirstCommitTest` |
| `upgrade` overlooks an old listener that nobody has heard from for… | `MissingListenersTest`, `WriteRoutingTest` |
| In an upgrade from 0.3.0, a listener's store of hexadecimal paths… | `OldFormatTest` |
| An upgrade from format level 1 elects no leader until you… | `FirstElectionTest` |
| Voters that went back to old copies to run 0.2.0 report… | `OldReleaseBugsTest` |
| Puts of a stored class are refused if data from 0.1.0… | `StorageClassesTest` |
| `upgrade` names only the callers that running nodes have seen since… | `DeferredFreesTest`. None for the callers |
| Rights go by name, so a tenant who gets a deleted… | `RightsTest`\* |
| In the example store, a tenant who knows another bucket's location… | `ObjectStoreMishapsTest`\* |
| `credentials adopt` accepts S3 secrets that had leaked if a new… | `AdoptedKeysTest` |
| After an untrue `revoke --not-leaked`, the node's folder still makes valid… | `RevokedNodeTest` |
| Under one authority, in a cluster from before 0.6.0, a node… | `AuthorityChangeTest` |
| One credential with many connections can take most of a node's… | `ClientConnectionTest`, `LoopReaderTest`, `ProxiedListingsTest` |
| With the Helm chart, a voter's machine can read every voter's… | `testing/chart/rehearse.py` |
| A node with an old credential folder accepts a retired secret… | `TlsAccessTest`\* |

| Line without a test | Why |
|---|---|
| Clients with credentials ask every seed for revocations every 15 to… | A cost, with no wrong behaviour to assert |
| A four-core leader whose old records are on disk takes 30,000… | Speed |
| Well above 20,000 writes a second, a listener's merges can fall… | Speed |
| Once buckets without `countBlobs` hold about 50 million locations, tenants' blobs… | Scale |
| A voter's native memory may still creep to its limit after… | Scale |
| If hundreds of listeners with under a core each start empty… | Scale |
| Forked workers that share an SDK id get 504 if they… | `SharedSdkIdsTest` requires this 504, since a retry sends the same bytes |
| A voter that leads for the first time answers few writes… | Speed |
| When a sole listener returns from a restart, reads can take… | Speed |
| A restarted listener with one core takes about as long to… | Speed |
| While Quarry is slow, a key with 64 listings waiting for… | Not written |
| With one pass through the proxy, jobs get about a second… | Timing |
| An archive takes nothing from a kept log if no node… | `GapFillerTest` requires this refusal |
| The largest log entries of 0.2.0 keep a listener with a… | Not written. `ChangeFeedTest` has only the JSON reader |

The other tests that are expected to fail show assumptions, or damage from earlier releases.

## Not run again on the release

| First showed | Folder | Cases |
|---|---|---|
| On 0.4.0 | archive | archive-manifest-shows-keys-to-every-user, export-fails-while-one-listener-reboots, export-of-many-policies-exhausts-its-heap |
| On 0.4.0 | client | client-finds-no-new-leader-after-old-disks, client-ignores-its-zone, copy-if-absent-cannot-be-run-again, filtered-watch-cannot-resume-from-its-cursor, folder-with-marker-cannot-go-to-bucket-root, globs-keep-going-to-a-listener-with-a-hung-disk, one-refused-write-stops-a-clients-other-writes, reads-circle-refusing-listeners-and-skip-voters, summarize-fails-in-a-rolling-restart |
| On 0.4.0 | consensus | leader-that-accepts-no-connection-stops-writes, one-listener-behind-a-seed-name-blocks-writes, one-slow-disk-makes-elections-endless, spare-voter-lifts-the-refusal-of-new-keys |
| On 0.4.0 | disks | backup-reports-success-after-a-failed-write, bad-sector-in-an-unneeded-segment-stops-the-rescue, flipped-bit-passes-the-bills-checksum, one-failed-read-deletes-a-cold-segment, one-failed-read-empties-a-view, one-failed-sync-destroys-a-voters-store, power-cut-destroys-a-voters-store |
| On 0.4.0 | engines | advised-delta-setting-lets-vacuum-delete-the-log, busy-bucket-refuses-a-key-that-quarry-allows, invented-etag-makes-files-unreadable, invented-times-make-a-job-read-old-rows, other-stores-bucket-is-listed-from-quarry, reload-crashes-the-proxy, rename-erases-metadata-of-imported-objects, rename-stores-encrypted-object-in-the-clear, restore-fails-running-jobs |
| On 0.4.0 | http | cancelled-listings-close-the-http2-connection, copy-of-a-busy-source-gets-409, one-stream-too-many-closes-the-http2-connection, one-unsigned-s3-request-crashes-a-node, refused-puts-use-up-the-http2-streams |
| On 0.4.0 | leads | completing-many-uploads-exhausts-the-leaders-heap, copies-from-before-the-first-start-lose-every-write, create-in-a-rolling-upgrade-stops-the-cluster, example-store-reads-inline-objects-as-empty, example-sweep-deletes-blobs-it-did-not-name, job-for-another-store-is-answered-from-quarry, one-refused-batch-stops-a-nodes-http-writes, voter-exits-if-its-whole-disk-fails-for-a-moment |
| On 0.4.0 | ledger | adopt-with-slow-clock-voids-every-past-bill, clocks-that-jump-in-turn-leave-bill-exact, damaged-archive-file-blocks-repair-of-later-days, loaded-cluster-is-not-billed-from-its-start, old-mirror-leaves-exact-bill-without-owners, old-mirror-skips-parts-and-bills-stay-wrong, pause-under-slow-leader-clock-is-logged-as-jump, redefined-view-is-never-swapped-in, reset-in-a-gap-voids-later-sound-days, restart-spoils-confirmed-jump-for-good, verify-proves-month-that-archive-doubts |
| On 0.4.0 | objects | batch-across-many-buckets-never-succeeds, concurrent-begin-uploads-exhaust-the-leaders-heap |
| On 0.4.0 | operator | changed-dns-record-strands-the-voter, failing-forwarded-writes-raise-no-alert, folders-of-a-first-restore-replace-the-cluster, helm-upgrade-with-a-zone-down-stops-the-cluster, leftover-listener-makes-status-deny-the-leader, listener-with-a-wrong-clock-refuses-s3-unnoticed, restarted-listener-pod-stays-a-dead-target, status-calls-a-denied-credential-an-outage, status-page-says-healthy-while-puts-are-refused, status-tells-a-sound-voter-to-empty-its-folder, trained-node-crashes-on-another-processor, up-never-starts-after-a-voter-is-removed |
| On 0.4.0 | review | descriptor-shortage-ends-the-wrong-clock-handover, sole-voter-fails-the-writes-it-should-finish, stopping-voter-takes-the-lead-and-stops-writes |
| On 0.4.0 | stress | batches-of-copies-exhaust-the-leaders-heap, burst-of-begin-uploads-stops-all-writes |
| On 0.4.0 | transfer | compare-fails-while-the-log-is-trimmed, headers-cannot-be-added-as-the-guide-says, small-inventory-over-rich-records-exhausts-the-heap |
| On 0.4.0 | upgrade | conversion-needs-more-than-200-mib, json-program-fails-over-http2-after-upgrade, old-export-drops-attributes-silently, old-import-drops-parts-of-a-new-export, old-programs-move-loses-a-multipart-object, old-programs-write-back-erases-attributes, read-only-role-cannot-bill-after-upgrade |
| Earlier | clients | abandoned-put-overwrites-later-write, client-hangs-up-on-reply-that-is-arriving, dir-option-deletes-from-another-cluster, full-client-stops-retrying-after-handover, ls-cut-short-exits-0, node-forwards-writes-to-another-cluster, rm-r-says-nothing-happened-after-deleting, running-consumer-never-told-of-restore, shared-stale-session-gets-false-wrong-cluster, stream-says-compacted-though-other-listener-has-it |
| Earlier | consensus | deposed-leader-confirms-removal-that-never-happens, hung-leader-hands-over-to-voter-that-is-behind, leader-that-cannot-dial-stops-cluster, leader-that-loses-large-packets-keeps-the-lead, leader-with-wrong-clock-never-hands-over, remove-counts-voter-with-hung-disk |
| Earlier | history | half-done-command-exits-nothing-happened, list-of-many-buckets-mixes-moments, node-behind-a-rotation-calls-valid-keys-invalid |
| Earlier | inventory | inventory-wrong-after-sqlite-restore |
| Earlier | known | bare-index-goes-on-in-restored-log, bill-exact-after-unseen-reset-time, copied-voter-runs-beside-original, cut-off-voter-answers-after-slow-read, damaged-log-tail-loses-writes-silently, dead-newcomer-blocks-power-cut-recovery, idle-connections-shut-out-all-clients, import-revives-deleted-key, leaders-clock-ends-overlap-for-good, leaders-clock-stretches-overlap, listener-overwrites-last-copy, lost-disk-during-removal-stops-cluster, old-database-sealed-as-right, old-disks-accepted-on-second-try, power-cut-waits-for-whole-checkpoint-copy, removed-founder-serves-second-cluster, restored-founder-forks-log, revoked-listeners-folder-still-writes, trust-disk-on-old-copy-loses-writes, trust-disk-on-older-copy-loses-writes, usage-periods-wrong-after-reset-time, wrong-folder-runbook-loses-writes |
| Earlier | latest | flipped-bit-deletes-the-cold-log, one-voters-backup-overrides-the-others, voter-lead-reports-a-handover-that-failed |
| Earlier | leads | archive-copy-breaks-when-files-expire, bill-fails-on-damaged-inventory, damaged-inventory-stops-audit-of-totals, deleted-export-ignores-all-after-gap, import-keeps-deleted-objects-location, killed-restore-cannot-be-run-again, month-stays-exact-after-clock-jump, node-exits-on-disk-fault-with-bad-adopted-file, old-key-writes-after-rotate, old-mirror-with-tenant-credential-leaves-wrong-totals, rescue-of-paused-leader-shows-late-time, revoke-stops-cluster-after-name-is-added-again, revoked-archiver-waits-for-ever, rotate-reuses-secret-of-refused-rotation, sqlite-view-keeps-number-column-for-text, status-of-old-listener-spoils-client, usage-shows-totals-beyond-the-log, verify-cannot-sum-old-clusters-last-period, versions-repeat-after-second-restore |
| Earlier | ledger | adopt-leaves-new-cluster-unbilled, bill-csv-leaves-number-like-classes-bare, billing-gap-while-log-has-entries, custom-view-column-type-stores-hex, long-prefixes-crash-the-mirror, mirror-writes-into-half-restored-postgres, moved-sqlite-file-is-made-anew, postgres-string-setting-corrupts-the-meter, sqlite-backup-never-ends-under-writes, standby-without-archive-starves-billing, verify-archive-wrong-sums-after-reset-time |
| Earlier | operator | archive-called-whole-cannot-give-its-first-moments, archiver-records-gap-though-ready-listener-has-entries, archiver-records-gap-while-listener-restarts, damaged-changes-cost-moments-after-next-base, import-aborts-on-refused-batch, import-drops-rest-of-damaged-gzip, import-guesses-at-ambiguous-times, import-lets-older-row-win-in-long-file, import-lets-superseded-row-overwrite-newer-record, incremental-copy-of-archive-is-damaged, rescue-understates-missing-writes, second-restore-is-refused, verify-does-not-name-damaged-base |
| Earlier | review | archiver-wipes-archive-it-took-for-empty, copy-is-installed-after-its-sync-failed, failed-stat-discards-sound-log, failed-sync-corrupts-sqlite-database |
| Earlier | stress | abandoned-lists-block-later-lists, hung-read-of-one-batch-stops-all-batches, pins-on-voters-stop-new-keys, pipelined-renames-exhaust-leaders-heap, replay-of-long-keys-kills-listener-of-4-gib-machine |
| Earlier | user | archive-lag-reads-low-while-far-behind, archiver-started-before-its-disk-deletes-the-archive, clock-jump-deletes-archived-history, crash-looping-mirror-raises-no-alert, dead-second-archiver-raises-no-alert, first-month-cannot-be-proved, hung-disks-stop-writes-with-no-alert, incomplete-period-raises-no-alert, late-mount-marks-sound-voters-lost, restored-archive-answers-for-any-past-time, second-restore-repeats-versions |
