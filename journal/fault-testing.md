# Fault testing on real processes

The rig and its checkers were written from the promises and the documents, apart from the product, and its author changed
no product code. This review is model-labelled.

## Why the checker takes the log as a claim

A general linearizability search grows exponentially with writes whose outcome is unknown, and a run has thousands. But
every reply names a log index, and the change stream says what each index did. So the checker takes the stream as a
proposed order and verifies it: each change must be the effect of one request, each answer must follow from the state at
its index, and indexes must respect real time. A wrong stream cannot pass, and the only search left is inside one entry
and one folder. No general search was built.

The price is that the whole log must be recorded although nodes keep only 512 KiB. Readers follow every voter, and a
writer waits if they are eight of its writes behind. A history whose log has a gap fails.

## What the rig of 0.4.0 injects and requires

The checkers test the change stream against these requirements.

| Promise | Requirement |
|---|---|
| P1 | Each answer to a write, including a refusal, follows from the rules at its index. That index is above any index that was known when the write began. |
| P2 | A default read's index is at least the highest index that any client had been told when the read began. |
| P3 | A stale read's index is at least its session's index, and at least the highest index that was known one staleness bound earlier. |
| P4 | Each view equals the log at its index, which never decreases. All readers of the stream get the same changes. Each export equals the log at the requested moment, and an archive can produce every moment that it claims to hold. |
| P5 | No answer is older than the lag limit. A node that is cut off answers no default read, and answers no read at all once the limit has passed. |
| P6 | Every stat, page, scan, summary and glob equals the log at its index, and includes locations if it asked for full records. A filtered stream has exactly the changes under its prefix. A read may be refused, but gets no other error. At the end, every node lists every object. |
| P7 | Each change is the only effect of a write that succeeded or whose outcome was unknown, and it displaced the record that the caller was told of. The change names that write's author, and a rename's target. A write that got a 504 precedes every later write. |
| Time | While one voter's clock is wrong, no entry is dated more than 2 s ahead. If nothing else is wrong, no entry is dated more than 2 s behind. |
| P9 | A flooded node stays up, and serves a new client within 20 s. |
| Progress | During a single fault that spares a majority, writes and default reads succeed within 20 s. After healing, every process serves within 90 s, and no process has exited by itself. |

With `--operators`, each of these commands runs amid the faults, and once more after healing, when it may not be refused.

| Work | Requirement |
|---|---|
| `backup` copies the cluster or the archive, and `restore` follows. Either command may be killed and run again. | The new cluster serves the log's objects and versions at the file's index, with no complete mark. That index is the requested index, or covers everything that was known when the backup began. |
| `import` loads new, newer and older rows in a migration, while puts and deletes race with it. It may be killed, and is run until it finishes. | Each key has its newest row or put, no deleted key comes back, and no other key exists. |
| `ledgerview bill` makes a bill. | The bill has every period that was closed when the command began. It equals the log's byte-milliseconds, or is lower and says that it is incomplete. |
| `ledgerview verify --archive` checks the periods. | It rejects no complete period, and gives the log's sums for an incomplete period. |
| The running archive is copied, usually with one file corrupted, truncated or deleted. | `--verify` passes an intact copy, and otherwise names the damaged file. An export equals the log, or is refused because of the damage and leaves no file. |
| A second mirror runs on an old copy of the SQLite database. | Its complete periods equal the log's sums, and its other periods are no higher. |

These are the faults.

| Faults | What happens |
|---|---|
| `kill-`, `stop-` and `pause-` + `leader` or `some`; `kill-all`, `stop-all`; `kill-` and `pause-` + `listeners`, `ledgerview` or `archiver` | The processes receive SIGKILL, SIGTERM or SIGSTOP respectively. |
| `reboot-some`, `power-cut`, `power-cut-bad-disks`, `majority-returns`, `trust-disk` | Nodes restart with and without their start marks, and with a bare majority. With `--volumes`, a reboot drops unsynced data. |
| `isolate-leader`, `isolate-some`, `leader-with-listeners`, `one-way`, `partial`, `tangle`, `slow-links`, `lost-replies`, `held-writes` | Links are cut or slowed. Bytes that were held back arrive late, or their connections break. |
| `empty-disk`, `old-disk`, `flipped-bits`, `flipped-bits-live`, `cut-file` | These affect the disks of listeners and of a minority of the voters. Old copies may be torn, and may include `node.json`. |
| `full-disk`; `stall-` + `leader`, `some` or `listeners` | These need `--volumes`, which gives each node its own ext4 file system. A stalled disk blocks reads and writes. |
| `amnesia` | The leader dies, and the only followers that have its last writes forget them. |
| `left-behind`, `crash-loop` | Kills interrupt catch-ups and view rebuilds. |
| `moved-folder`, `wrong-folders` | In the first, a voter returns to the folder and start mark that it left behind. In the second, a majority starts on empty folders. |
| `abandoned-removal`, `regrow` | In the first, a removal reaches only a leader that then dies. In the second, the cluster shrinks to one voter and grows back, and that voter's disk is restored. |
| `transfer`, `replace-voter`, `second-ledgerview`, `crowd` | An operator transfers leadership, replaces a voter or starts a second mirror, or 600 more clients arrive. |
| `flood` | One node gets 2,520 connections on its three ports, with unread replies and 800 MiB of half-sent requests. |
| `step-clocks` | The clocks of a voter and a listener move by 4 s to 10 minutes. |
| `swap-release` | Nodes restart on the other release. |

## Does it bite?

Forty-one unit tests give the checkers small histories, most with a planted violation. Then eight guards were removed from
a copy of the product, one at a time, and each copy got one run of the eight faults that `mvn verify` uses. The unchanged
copy passed.

| Guard removed | Violations reported |
|---|---|
| A read joins a check that is already in flight | P2 486, P3 31, P4 12, P5 6 |
| No lag limit | P5 1 |
| `minIndex` is ignored | P3 114, P4 104 |
| A voter trusts an old disk | All of P1 to P7, and progress |
| A retry is not recognised | P7 41 |
| The client reports a write in doubt as `Unavailable` | P7 70 |
| Decisions ignore pending writes | P1 3, P4 21, P7 7, progress |
| A view's index commits before its rows | P4 4 |

The lag limit was caught by a single read, so the short run could miss it. Long runs cut nodes off for longer.

## A workload large enough for the fast paths

The usual workload has 16,000 keys and batches of at most eight. A listener then never builds its copy of all rows, no
batch is paced, and no table file is ingested: a 30-minute run showed none of them. `--large` keeps those clients and adds
a bucket of 160,000 objects, batches of 36 keys that collide with single writes, and a job that empties and refills 8,000
keys at a time. Nodes get four different memory budgets.

The first version still ingested nothing, since a second's rows never filled even a 1 MiB write buffer. Padding a quarter
of the records with metadata that compresses well fixed that without outrunning the log's retention. Its check was also
stopped unfinished, because the checker counted the whole namespace for every page. That history passes with the faster one.

The evidence comes from polling each listener's `resident` metric and reading RocksDB's own logs, outside the rig. The rig
itself does not fail if a later change of limits stops it from reaching these paths.

| In 30 minutes at a765735 | Usual | `--large` |
|---|---|---|
| Listeners with the copy | 0 of 6 | 3 of 6, in 95% or more of the polls that they answered |
| Table files ingested | 0 | 408 |
| Flushes | 1,838 | 5,321 |
| Rehearsals by followers | 82 | 150 |

One budget is meant to make the copy overflow. Nothing reports an overflow, so that is not shown.

Four guards on these paths were removed from a copy of the product, and each got one run of 75 s:

| Guard removed | Violations reported |
|---|---|
| An edit in place does not stamp its page | P6 77 |
| An old view jumps over a gap that opened later | P6 15 |
| Pending rows retire while a bulk batch is still being read | P4 9, progress |
| An ingested table leaves out its deletes | P6 33, progress |

## Failures

| Seen | What happened | Cause | Outcome |
|---|---|---|---|
| Seed 7, fault 52; seed 101, fault 190 | A node never came back after a bit of an SST file was flipped. No answer was wrong | The damaged block was read while the namespace opened. That path logged the error and opened the same store again, for ever | Fixed in 7cca8b6. The folder that had been stuck is now set aside, and the node starts |
| Seed 6 | One P7 alarm | The checker's fault. It credited a batch's delete to a plain delete with an unknown outcome, which a later entry needed. The history was legal | 8f841ce changes only the order of the search, and adds a test. A second model-labelled review found it as strict. The recorded history passes |
| `watch` on separate machines | It passed, although every JSON call had failed on a certificate | Nothing required an interface to have answered | b1bd6af fails such a history |
| Setting up `watch` | `listener --listen` without `--advertise` gave out port 7100, so nobody could reach it | The default ignored `--listen` | Changed in 70e48f4 |
| All runs before 9da36f8 | No listener ever fed another | On loopback every peer passed for a voter. The rig did not notice; it showed in a separate scale test | Fixed there. Earlier runs say nothing about relays |

The rig did not find that an interrupted start could pass a rolled-back log as current, which was fixed in eae965b. The
`crash-loop` fault was added afterwards.

## Runs

Operations include refused ones. Some commits are the product's state under a rig change that had yet to land. The runs
shared a 32-core machine whose load average was 40 to 150, so their timings are not measurements of speed.

| Commit | Seed | Voters + listeners | Drawn from | Seconds | Faults | Operations | Result |
|---|---|---|---|---|---|---|---|
| 90a3cfe | 1 | 5 + 5 | Leader faults | 35 | 12 | 132,843 | Passed |
| 90a3cfe | 2 | 5 + 5 | All | 256 | 57 | 493,485 | Passed |
| 90a3cfe | 3 | 3 + 3 | All | 250 | 55 | 383,703 | Passed |
| a2964d8 | 4 | 5 + 5 | All | 415 | 79 | 622,894 | Passed |
| a2964d8 | 5 | 3 + 3 | Disks | 416 | 68 | 440,278 | Passed |
| 42afa65 | 6 | 3 + 2 | Disks, crowds, mirrors | 254 | 40 | 638,064 | False alarm |
| 8f841ce | 101 | 5 + 5 | All | 959 | 191 | 2,089,695 | **A voter did not recover** |
| f9a1562 | 7 | 3 + 3 | Disks, membership | 471 | 52 | 798,127 | **A listener did not recover** |
| 964adf3 | 1 | 3 + 2 | As in `mvn verify`, on two cores | 54 | 8 | 34,420 | Passed |
| 964adf3 | 8 | 3 + 7 | All | 621 | 106 | 716,536 | Passed |
| 8e8999e | 9 | 5 + 6 | Links, catch-up, membership | 433 | 67 | 547,596 | Passed |
| 8f7ee6c | 10 | 5 + 2 | Bare majorities, `--trust-disk` | 226 | 25 | 166,335 | Passed |
| b1bd6af | 11 | 3 + 10, 8 children | All | 505 | 97 | 834,016 | Passed |
| e5a4a63 | 12 | 3 + 2 | Disks, catch-up | 615 | 94 | 1,374,005 | Passed |
| b1bd6af | 101 | 5 + 5 | All | **1,816** | **361** | 3,664,822 | Passed |
| cd78a4f | 202 | 5 + 6, 2 children | All | **1,803** | **448** | 7,443,507 | Passed |
| 7831761 | 301 | 3 + 4, `--large`, first version | All but `full-disk` | 162 | 36 | 408,140 | Passed |
| 01e7a31 | 304 | 5 + 6, `--large` | All | 424 | 84 | 932,791 | Passed |
| a765735 | 15527 | 5 + 6, 2 children | All | **1,809** | **362** | 4,104,292 | Passed |
| a765735 | 7830 | 5 + 6, 2 children, `--large` | All | **1,824** | **388** | 6,632,423 | Passed |
| a765735 | 21758 | 3 + 9, 8 children, `--large`, optimizing compiler on | All but `full-disk` | 672 | 65 | 1,220,259 | Passed |
| 2f0408e | 23824 | 3 + 4, `--large` | All but `full-disk` | 438 | 84 | 1,139,054 | Passed |

Two more short `--large` runs, seeds 302 and 305, served to size the workload, and passed. The last long run was:

```sh
QUARRY_META_JAVA_OPTS=-Xmx20g ./quarry-meta faults run --dir run --large --voters 5 --listeners 6 --max-children 2 \
  --seed 7830 --seconds 1800 --rate 4000 --tmpfs
```

In it 18,454 writes had an unknown outcome, and 8,414 of them took effect. After healing, the cluster was whole in 3.5 s at
the median and 9.4 s at worst. Every block that failed its checksum, in either long run, was traced to a bit that the rig
had flipped. Beside it the simulator passed seeds 2,000,000 to 2,199,999 at the same commit.

In the 30-minute run on b1bd6af, 21,692 writes had an unknown outcome and 8,736 of them took effect. Nodes installed 126
checkpoints, and views were rebuilt 30 times. One node met a damaged block while opening, and recovered. After healing, the cluster was whole
in 3.8 s at the median and 11.6 s at worst.

One claim lies outside the rig's limit of a minority of bad disks, and was tried by a script at 8f7ee6c. With three of five
voters emptied, the cluster refused reads and writes and said why, with and without `--trust-disk`.

## Review of the tuning, 93f6315 to 2f0408e

A model-labelled review read the changes to the in-memory tree, the write buffers and ingestion, the caches, the gaps, the
bulk lane, the checks and the log's tail for wrong answers and lost data. It found none. It also compared every changed test
with its old form:

| Test | Verdict |
|---|---|
| `ReadingTest`, changed after it failed | Looser: it took a missing storage class and `STANDARD` for one, just when imports began to tell them apart. a2acbe0 expects each exactly |
| `RocksStoreTest.deletesInNearlyListingOrderMergeIntoOneGap` | Deleted with the class that it tested. `CensusTest` asks more of the successor, but on a store in memory |
| `ArchitectureTest` | Allows the new module `files`, which may know nothing else |
| The others | As strict: they only add checks, or follow a signature, a name or a move |

## Review of the second tuning, af7a86a to 859de43

A model-labelled review read the partial copy and its parallel fill, the usage pages, the second SQLite file, copying
instead of replaying, the pace of checks, the split row reads, the client's balancer and the limit on index memory. It
found no wrong answer and no lost or doubled write.

It found one stall. The client's limit of 64 reads at a stand-in had been extended to the leader, but it counted writes in
flight too. With 100 of those and no other node serving, a scripted read waited 4,991 ms. adcef3f counts only reads.

The rig missed several of the new states, so 4d64ad6 added to it:

| State | Before | Now |
|---|---|---|
| Reads from a partial copy | Seen for under a second after a start | One listener interprets its fill. Polls saw three listeners serve during 63 fills in the long `--large` run |
| The inventory | Not kept | Kept and checked under `--large`. It was built 24 times |
| Usage pages | Reached | 33 builds of totals in the usual run, and 72 in the large one |
| Paced listeners | None | Two see one core |
| Copying although the log is whole | The log was cut within seconds | `--log-retention`. Listeners chose a checkpoint 13 times in seed 25890 |

Two guards were removed from a copy of the product, and each got a run of 50 s. A fill that forgets the writes made during
its step gave 24 violations of P6. A cursor that ignores the missing ranges gave 17.

| Commit | Seed | Voters + listeners | Drawn from | Seconds | Faults | Operations | Result |
|---|---|---|---|---|---|---|---|
| 4d64ad6 | 31839 | 5 + 6, 2 children | All | **1,815** | **363** | 4,019,415 | Passed |
| 4d64ad6 | 26927 | 5 + 6, 2 children, `--large` | All | **1,834** | **327** | 4,358,507 | Passed |
| 4d64ad6 | 15929 | 3 + 4, `--large`, 256 MiB of log | Disks, kills, membership | 334 | 37 | 789,078 | Passed |
| 4d64ad6 | 25890 | 3 + 4, 48 MiB of log | Empty and old disks, crash loops | 219 | 33 | 386,430 | Passed |
| 859de43 | 12000 | 5 + 12, 6 children | All but `full-disk` | 733 | 183 | 2,348,236 | Passed |
| 15fa47d | 80391673 | The defaults, `--large` | All but `full-disk` | 505 | 99 | 1,372,105 | Passed |

The last two runs cover later changes, to the client's hedging and to threads' scheduling. Four runs of about a minute served to adjust the rig, and
passed. In the two long runs 34,289 writes had an unknown outcome, and 15,935 of them took effect. After healing, the
cluster was whole in 13.0 s at worst, on a machine whose load average passed 100. The simulator passed seeds 7,000,000 to
7,039,999 at 4d64ad6, and 7,040,000 to 7,099,999 at a14c0b4.

No run met the limit on index memory, or a listener whose tables exceed its memory. Nothing counts split rounds or
saved-up checks, so the runs are not shown to reach them, although seed 12000 was shaped for the latter. 04529e4 tests a
split round directly.

| Changed test | Verdict |
|---|---|
| `ConcurrentReadsTest` | Looser: a third of its race had moved to a filling copy, which never had to become whole. 707b9c5 runs both races |
| `ScaleStudyTest`, the paced listener, changed after it failed | It keeps both limits for a busy listener, but had none for the quicker pace of a calm one. 707b9c5 adds the same p99, and the message limit scaled by the pace |
| The model under `ScaleStudyTest` | Easier in three ways: clocks drift by 0.05% and not 5%, it keeps eight times the log, and listeners know every voter. The tests passed once with the three old values put back. The new ones stay, since the model estimates speed; the fault simulator keeps its own |
| `CheckPacerTest` | Follows the new rule, that the gap holds on average, and expects exact times |
| The others | As strict: they only add checks, or follow a signature or the inventory's move |

## The listener's store, stalled disks and S3

A model-labelled review, by an author of none of 0.2.0's product code but the one fix below, read the checkers and compared the rig with the promises.

| Gap | Now |
|---|---|
| A write buffer of 25 MB held all of a run's rows, so no store had a second level to merge | Listeners divide their limits by 1, 256, 32 or 128, and a third of them have 32 pages of pool. Each run counts the paths taken |
| No disk stalled, and a killed process left its unsynced data in the page cache | `--volumes`, below |
| Nothing called S3, or read a pin through JSON | Both are in the history, under the same checkers |
| A read that failed with any error passed for a refusal | Only `Unavailable`, silence, a lost pin and a compacted cursor do |

For a stall, `dmsetup suspend` was the first choice, but the kernel had no device mapper. `fsfreeze` on the node's own file system holds only writes.
Freezing the file system under its loop device holds both: a direct read waited 1.7 s of a 2 s freeze. Remounting with `abort` drops
what was not synced. It does not tear a write, which stays with the simulator.

### Planted bugs

Each got one run of three voters and two listeners.

| Bug | Seed | Result |
|---|---|---|
| No file is synced | 645200569 | Caught at the first power cut: progress, and P7 953 |
| A merge above the base drops its deletes | 28748368 | P6 66 |
| S3 ignores `If-None-Match` | 881453664 | P7 11 |
| A JSON list ignores its pin | 493484585 | P6 65 |
| A reader does not check a frame's stamp after copying | 1758272 | **Missed**, in 26 s. The store's 37 tests at 60f5d74 passed too. The race is too narrow for the rig, so `PagePoolTest` now refills a frame under a reader, and fails without the check |

### Failures

| Seen | Cause | Outcome |
|---|---|---|
| With no file synced, emptied voters answered `UpgradeRequired` | **The product.** An empty folder is at format level 1, and a node took that for the cluster's level. Reading on showed worse: until it had caught up, it forwarded S3 puts without their `Content-Type`, against P8. Seed 935839923 then showed seven such reads | Fixed in 11e70aa. A node that is not current answers `Unavailable`. `EmptyNodeTest`, `S3WriteTest` |
| Seed 983472432, one P6 alarm | The rig. Its S3 client hashed the body of an empty object that had replaced an inline one between HeadObject and GetObject | It hashes only inline objects |
| Seed 326984184, a listener never came back. Seed 891555829, with no file synced, ended the same way | The rig. The aborted file system outlived its unmount and came back read-only. A mount namespace made by another program is the likely holder | 6f2e2a6 also removes the mount point. It has not recurred |

Two findings break no promise, and were left:

- **A busy voter copies at its floor of 1 MiB/s.** On loopback, 14 MB took 13 to 26 s against a limit of 8 MiB/s. `BackgroundSendRate` takes 2 ms of delay in
  pings for a full link, which busy processors can also give; that cause is read from the code, not isolated. So recovery took up to 40 s, where the runs above took 13 s at worst.
- **A listener with under 1 GiB of free disk ends its pins at every merge**, and so may never finish an audit. It logs both. The volumes grew from 512 MiB to 2 GiB for that reason.

### Runs

The machine's load average was 15 to 160. The first run, and those with `Content-Type`, used a rig change that had yet to land.

| Commit | Seed | Voters + listeners | Drawn from | Seconds | Faults | Operations | Result |
|---|---|---|---|---|---|---|---|
| Before 079faed | 983472432 | 3 + 4, `--large --volumes` | Stalls, power cuts, disks | 92 | 10 | 106,380 | False alarm |
| 079faed | 326984184 | 5 + 5, `--large --volumes` | All | 143 | 7 | Not checked | Stuck, by the rig |
| 6f2e2a6 | 731763557 | 5 + 5, `--large --volumes` | All | 509 | 35 | 1,392,686 | Passed |
| 6f2e2a6 | 871180888 | 3 + 2, checking `Content-Type` | Empty disks, isolation | 59 | 13 | 130,392 | Passed: it missed the fault |
| 6f2e2a6 | 935839923 | 3 + 2, `--large`, checking `Content-Type` | Empty disks, crash loops | 111 | 6 | 265,314 | **Types were lost** |
| 1666f7b | 941450172 | 5 + 4, `--volumes` | Stalls, power cuts, disks | 277 | 57 | 585,638 | Passed |
| 60f5d74 | 558296251 | 5 + 12, 6 children | All that need no volumes | 456 | 59 | 845,454 | Passed |
| 60f5d74 | 677304866 | 5 + 6, 2 children, `--large --volumes` | All | **811** | 60 | 2,318,764 | Passed |
| 60f5d74 | 836416507 | 5 + 4, `--volumes`, 48 MiB of log | Stalls, power cuts, full and empty disks | 247 | 41 | 391,278 | Passed |

The three runs on 60f5d74 met every kind of fault between them. In the longest, 2,459 writes with an unknown outcome took effect, and after
healing the cluster was whole in 9.8 s or less in 18 of 31 waits. Its listeners logged 3,874 flushes, 6,334 merges into the base and 9,816 above it, 1,519 copies
of buffers for pins, 15 copies begun from voters and 13 from listeners, and 19 conversions. Their metrics showed at least 321,418 reads that waited for a disk.
A lone stall of the leader's disk stopped writes for 208 ms at most, in seeds 941450172 and 836416507.

### Changed tests

| Test | Verdict |
|---|---|
| `WritePathTest`, 64 fetches to 64 waiting | As strict. It keeps the limit of 64 and the refusal past it, and now checks the 64 answers. A second test allows one fetch at a time |
| Three 501s that became `S3IfMatchTest` | Looser: a put with a weak etag or a list was no longer sent. The test now requires 412 and no write for both |
| `SickVotersTest`, equal loss may move the lead once | Looser than its first form, and than the aim of no move. It equals the benchmark's floor of one, but watches 15 s and one seed, not ten minutes. [Since mended](sick-voters.md#loss) |
| `SickVotersTest`, a second to settle after a cut | Looser for that second, which it still limits to 600 ms a read. After it the limit is 100 ms. No target covers this cut; 600 ms is within the 1 s for a cut-off leader. [Since mended](sick-voters.md#a-leader-that-cannot-hear) |

## The archive, clocks, floods, upgrades and revocations

A model-labelled review, by an author of none of the product but the two fixes below, compared the rig with the promises again.

| Promise | Recorded and checked under faults and load before | Now |
|---|---|---|
| P1 to P7, histories' order, billing periods | Yes | The same |
| P8 | Only that conditions, types and pins are honoured | The same. Refusals depend on no fault, and have their own tests |
| P9 | No | `flood`, without credentials |
| An archive gives any moment, across kills | No | Every form of `export` but `--until` and `--by`, against the log |
| A live export is whole and fresh | No | The same check |
| The mirror reads the archive for what the log has lost | No | It runs with `--archive`, under the check of periods |
| One wrong clock does not move the log's time | No | `--faketime` |
| A rolling upgrade, and going back | Under load, with no other fault | `--upgrade-from` |
| Views in PostgreSQL | No. `watch` took a URL, but its queries were SQLite's | `--postgres` |
| A revocation holds at every node | No | `watch --authority` under `secure.sh`, with no cut links |
| `backup`, `restore`, `import`, `bill`, `ledgerview verify --archive`, `reset-time`, deleting buckets, rotation, tenants | No | No |
| An archive survives a power cut, and has a gap only if no node has the entry | No | No |

An export goes into the history as a count and a checksum for each bucket. Whole, one of a large run would be 25 MB.

### Failures

| Seen | Cause | Outcome |
|---|---|---|
| Seeds 77826449 and 424121227: a flooded node served no new client for 20 s, and a listener almost no HTTP | **The product**, against P9. To find the id of a frame that it refuses, a node read it byte by byte, and zeros are all tags. Five of six stack samples of the loops were there. On a less busy machine the first seed passed | `IdFinder` stops after 4 KiB of tags and numbers |
| Seed 303014219: `WRONG_CLUSTER` from a change stream during the upgrade | **The product.** A node of 0.1.0 gives changes without a check, so it can be behind the session. The new client took that for another history, which tells a consumer to start again | The client makes such a node check |
| The same run: 43 violations of P2 | Scans without a pin at nodes of 0.1.0, a known fault of that release | The client [makes such a node check](bugs/old-node-gives-client-stale-reads.md) |
| Seed 106195671: one export was refused | The rig. It asked for `--deleted` across a gap, where the deletes cannot be known | That refusal is excused if the archive has a later gap |

### Planted bugs

| Bug | Result |
|---|---|
| `--deleted` includes renames | P4 2 |
| `--time` is 200 ms early | P4 1 |
| No budget for requests or replies | The flooded voter ran out of memory |
| The leader goes by its own clock | **Missed** once, when both steps fell on a follower; a second run caught it. Every other step is now the leader's: 2,577 violations |
| A node takes no credential for revoked | **Missed** at first: the only revocation came in the run's last seconds. Every way in is now tried once more at the end: 8 violations |

The upgrade's check was given no planted bug, since it found a real one. PostgreSQL has the same checkers as SQLite.

### Runs

The load average was 25 to 200. At its peak a JVM took 20 s to start, and one recovery 57 s. A first run on 762325a, seed 919646337, was stopped
unchecked after 140 s, to take in the fix of the false alarm, which changes only the rig.

| Commit | Seed | Voters + listeners | Drawn from | Seconds | Faults | Operations | Result |
|---|---|---|---|---|---|---|---|
| 5cff748 | 402000663 | 3 + 3, `--upgrade-from` | All that need no option | 255 + 213 | 14 + 38 | 489,519 | Passed |
| 0b4a169 | 671629820 | 3 + 2, 256 MiB of log | Floods, kills, the archiver | 223 | 21 | 160,522 | Passed |
| 0b4a169 | 106195671 | 3 + 3, `--large --faketime --postgres` | All that need no volumes | 385 | 22 | 394,008 | False alarm |
| 762325a | 333774113 | 5 + 4, 2 children, `--large` | All that need no option | **1,518** | 116 | 2,421,630 | Passed |
| 762325a | 591606601 | 3 + 3, `--volumes --faketime --postgres` | All | **1,470** | 228 | 2,313,425 | Passed |
| 762325a | 985691771 | 5 + 4, `--upgrade-from` | All that need no option | 600 + 506 | 48 + 29 | 1,359,153 | Passed |
| 762325a | | 3 + 2, `secure.sh` | Kills, pauses, empty disks | 983 | 35 | 858,275 | Passed |

The runs on 762325a met every kind of fault between them, and the slowest recovery took 42 s. The two longest compared 271 exports of archives and 63 live ones with
the log, and served a new client in each of six floods. Eighteen revoked credentials were tried 740 times, and never served. Only the run with volumes was on a real disk.

Seed 671629820 kept its whole log, and its archive had no gap. By hand, `ledgerview verify --archive` then recomputed 225 periods and found no difference.

## Backups, imports, bills, buckets and tenants

`--operators` brings in most of what the table above marks "No", after the rig that independent model-run testing wrote for 0.2.0. It found no fault of the product.
[docs/internals/testing.md](../docs/internals/testing.md) says what is still left out. Runs without the option draw the same choices as before.

Imports and short-lived buckets stay out of the recorded log, where each change needs a recorded write. An import is judged by its bucket afterwards, which
cannot show a row that was written twice. A short-lived bucket gets 14 calls, so every order can be tried. `reset-time` was left, since the checks of periods rely on a time that never falls.

Each new check has a unit test with planted lies. On real processes, one byte-millisecond was added to two rows of a closed period. The checks of `bill`, of
`verify --archive` and of the second mirror all objected. That run had also paused the archiver for 45 s, and the two incomplete bills that followed were rightly accepted.

**A fault of the rig.** Under `secure.sh` no JSON call had ever reached a listener, whose certificate did not name 127.0.0.1. Silence passes for a refusal, so
the earlier runs say nothing about revoked tokens at listeners. The tenant's last round requires an answer from every node, and failed on it. The script now gives `init` that name.

**Volumes have 512 MiB again.** No listener ended a pin for lack of room in the two runs below. Audits still lost pins in the first, and the cause of that was not traced.

The runs had three voters, and four cores of a machine whose load average was 55 to 120. Recovery took up to 64 s.

| Seed | Listeners | Options | Seconds | Faults | Result |
|---|---|---|---|---|---|
| 785775386 | 3 | `--large --volumes`, at 512 MiB | 300 | 19 | Passed |
| 449590261 | 3 | `--operators --volumes`, at 512 MiB | 277 | 16 | Passed |
| 95087304 | 2 | `--operators` | 207 | 11 | Passed |
| 1 | 2 | As in `OperatorFaultsTest`, three times | 220 to 296 | 16 in the first | Passed. A fourth run was stopped unchecked |
| | 2 | `secure.sh` with `--operators` | 329 | 5 | Failed, by the certificate above |
| | 2 | The same, corrected | 162 | 3 | Passed |

## Retries, HTTP/2, complete marks, key ranges and Hadoop

Only their authors had tried these under faults. A model-run review read the code behind each promise and added them to the rig. No lost data or wrong answer was found.

- **Retries.** Each write with an id goes through two nodes at once, and old writes are sent again later. Half of the S3 conditions are lists, which take several rounds.
- **HTTP/2.** The JDK's client reaches it without TLS only by an upgrade, so the rig has a small one on Netty. Every node must list over both versions at the end, since silence passes for a refusal.
- **Marks.** The races on short-lived buckets now set, clear and require the mark, and are part of every `run`. The rig sends the proxy's header itself, so HAProxy is not covered.
- **Key ranges.** `--large` alone took 13 ranges into memory, since its pools are too small or hold everything. `--ranges` gives 20 or 32 MiB for a store of about 50, and took 1,370.

Every run had three voters, on three or four cores that the simulator shared. The first ran `f710bc31`'s rig, and the first three its product. The others ran `7f41e965`.

| Seed | Listeners, options | Faults | Operations | Retries compared | Bucket races | Result |
|---|---|---|---|---|---|---|
| 79148034 | 4, `--large` | 1 | 61,383 | | | Passed |
| 619691660 | 2, `--operators` | 7 | 69,108 | 806 | 20 | Passed. Four restores dropped the mark |
| 5504085 | 4, `--large --ranges` | 10 | 196,936 | 3,804 | 58 | Passed, with 19 maps logged and 6 copies begun from listeners |
| 657284281 | 2, `--upgrade-from` | 12 + 11 | 193,654 | 4,438 | 57 | Passed |
| 1 | 2, as in `FaultsTest` | 8 | 91,742 | 3,075 | 38 | Passed. Before that, the test itself was stopped unchecked at 170 s, beside two sweeps |

One recovery took 60 s, of which 30 went to copying 14 MB to four listeners. Starved cores are the likely cause, but that was not traced.

Three bugs were planted together in one build, and a run of nine faults found each. No bug was planted for the mark after a restore, for kept ranges or for the connector.

| Planted bug | Violations |
|---|---|
| The leader misses one stored answer in eight | `retries` 16, P7 19 |
| Deleting a bucket leaves its mark | `buckets` 3 of 7 races |
| HTTP/2 sends a wrong storage class | P6 85 |

**A wrong guess.** Other streams' bytes might make an old write on a shared HTTP/2 connection look fresh. A listener was paused for 5.2 to 7 s with a JSON put waiting on an idle, a busy or a new
connection, split across the pause, or reset. None of the 15 overwrote the later write, and without the pause all five took effect.

**Hadoop.** In `ConnectorHistoryTest`, 130 listings and 297 globs of 48,000 files met 16 faults and 4,458 batches. Each showed one moment, no older than its start. None had to be listed again, so that path was not reached.

**The simulator.** At `f710bc31`, seeds 7,000,000 to 7,009,999 passed, with 352 million events. The third 2,500 had `--voters`. Seeds 7,100,000 to 7,103,999 passed too.
That is far short of [the earlier sweeps](simulator.md#the-last-sweeps), which found about one failure in 100,000 seeds.

## Details that the manual leaves out

These held for 0.6.0.

### Testing: real processes

CI does not run two further recorders: `testing/faults/secure.sh`, with TLS and revocations, and [`testing/history/run.py`](last-histories-of-0.4.0.md), with the proxy and 20,000 writes/s.

### What the rig leaves out

- It does not run `reset-time`, `backup --data-dir` or `ledgerview adopt`. It does not import exports or delete markers, and it does not cut links under TLS.
- It damages only copies of the archive. The archiver's and Ledgerview's own disks never fill, stall, rot or lose power.
- Tenants only read. They and the rotation of secrets meet only the faults of `secure.sh`, and the authority is never replaced.
- Its nodes keep only seconds of log, so it accepts a gap in the archive unless a node that stayed in service has the gap's first entry. It also accepts a missing base whose pin was lost.

### Testing: real processes

During a single fault that spares a majority, calls must succeed within 20 s, and after healing every process must serve within 90 s. While only listeners are harmed, no write may fail.

### Testing: the simulator

The simulator replaces threads, sockets, files, RocksDB and SQL, and leaves out HTTP, credentials and `RequestDispatcher`.
