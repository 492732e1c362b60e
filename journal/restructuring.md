# What the restructuring for 0.4.0 cost and gained

## The problem

In 0.3.0 a rename touched 23 files, and 34 files took every row for a bucket or an object. The aim was that a new write should touch about two files,
and a new kind of row about three, plus one for each interface.

## Lines

These are sums of `git show -M --numstat` over the listed commits, without Markdown and binary files. Everything under `testing/` is counted with the tests.
Some of the commits also fixed bugs. The entries that are linked here chose their commits differently, so their counts differ.

| Step | Product: added | Deleted | Tests: added | Deleted | Commits |
|---|---|---|---|---|---|
| Named gates, and level 3 | 133 | 38 | 30 | 9 | `fc86ad48` `cb82199c` |
| [Row kinds](row-kinds.md) | 866 | 138 | 480 | 5 | `e6a92e06` `4fafe455` `9acbcb70` `5c5deec7` |
| [A class for each write](one-class-for-each-write.md) | 2,130 | 1,337 | 323 | 131 | `8d1ac217` `79133097` |
| [One call and one table](one-call-and-one-table.md) | 1,877 | 1,420 | 361 | 292 | `49b1e9f4` `e147cfc0` `e06c75cf` |
| [One follower and one copier](one-copier.md) | 2,367 | 470 | 817 | 61 | `a293b7c3` `c845f5a2` `d78784ff` `84ea37b2` |
| [No code for old programs](old-releases.md) | 708 | 953 | 938 | 1,463 | `9ec6a183` `1ab8fcb0` `5764c286` `e02c4d9c` `d6327fa5` `ed1da794` `000f59f5` `a7787c6a` `3d8a3657` `2f3695de` `e9918e71` `832c18b7` |
| Three packages split | 578 | 325 | 127 | 84 | `a90f345f` `218c7839` `ddd5e9a5` |
| **All** | **8,659** | **4,681** | **3,076** | **2,045** | |

The product grew by about 4,000 lines. Only the removal of code for old programs made it smaller.

The whole of 0.4.0 is much larger, because of its features and speed work. This is `git diff -M --numstat 703025db 11061282`, without Markdown, `docs/` and `journal/`. `.ci/` is counted with the tests.

| | Added | Deleted |
|---|---|---|
| Product | 56,676 | 11,390 |
| Tests | 32,012 | 4,741 |

## What was reached

| Aim | Result |
|---|---|
| A new write touches about two files | **Missed: it touches four.** They are its class, `client.proto`, `WriteRules` and `WriteOps`. For `update-bucket`, the last two took five lines together. A new gate adds a line to `Feature` |
| A new kind of row touches about three files | Reached for a kind that stands alone: `RowKind`, its layout and its write. The complete mark also needed a change to `DeleteBucketOp`. No kind that backups carry has been added yet, so only tests use that path |
| `ArchitectureTest` guards the design | It keeps kinds of write out of the pipeline, kinds of row out of the tools, and switches over operations in the tables. It cannot count files |
| A rolling upgrade from 0.3.0 under load and faults fails no call | In `UpgradeTest` no call fails while nodes restart on either release, some with emptied disks. The fault rig adds kills, partitions and power cuts. It found no broken promise, but it allows calls to fail |
| Every fixture opens | `FixtureTest`, `ClusterFixtureTest` and `StoppedUpgradeTest` passed at `1c467d9d`, as did `UpgradeTest` |
| Peak writes do not fall | [The deciding thread is level with 0.3.0 again](deciding-thread.md). This work did not measure the peak itself |

## Two aims that we left

**A new write still touches four files.** `WriteRules` is in `protocol`, because the import and the archive validate with it, and `WriteOps` is in `namespace`.
Joining them would move validation for all 17 writes, and would save only one file. The other could go only if writes were found by reflection, and then the compiler would no longer report a write that has no class.

**The archiver still has its own loop beside `LogFollower`.** Both read through the client's change stream, but they need different things from it.
The follower never blocks, reads ahead, and hands out single entries. The archiver stores whole pages with their hashes, and computes its lag from the time at which it asked for each.
It also uses a short timeout after a quick read, and fills gaps from named nodes. The follower would need all four for one caller. That is no small change, and a mistake in it could leave a gap in an archive.

## Splitting consensus

The top package now holds only the host's interfaces and shared values. The wiring, the history, the clocks and the voters' addresses each have a package. No class became public, and eleven methods did.

| Choice | Reason |
|---|---|
| `HistoryFence` and `LastCopyGuard` are in `replica`, and not in `history` | Only the wiring uses them. In `history` they and `Applier` would have had to become public |
| `stateAfter` moved from `StateMachine` to `EraRecorder`, and `CheckStep` moved to the top | We had assumed that the interfaces depended on no subpackage. The compiler showed the first dependency, and a new architecture rule the second |
| No rule forbids all cycles among the subpackages | `raft` and `latency` already use each other |

The review also proposed one pure function for the rules on distrusted disks. That was not built. `Recovery` only moved beside the other rules, into `raft`.

## Branches that look obsolete, and stay

| Branch | Reason |
|---|---|
| Nodes set `knows_eras` and `judges_repeats` | Release 0.3.0 needs them |
| `ViewMirror` waits before it rebuilds a view that has no checksum | A mirror of 0.1.0 could still be writing to the database, and would spoil the new rows |
| `PeriodVerifier` ignores the times of empty entries | Stored periods may have been measured under 0.1.0 |
| `Revoker` accepts a status without a key id | A voter that has just stopped gives no status |

## Repeated code

A search for code that was written again since 0.3.0 found 306 pairs, of which 284 were alike only in shape. Among the 60 longest, three pairs of product files had identical lines.
They were the declaration of an option, getters, and two calls that declare a write's rows, so merging them would have shared no logic. The pairs that were alike only in shape were not read.

A second search, just before the release, found 499 pairs, of which 29 had identical lines. We read the identical Java pairs among the 200 longest. Twice, a pair led to more copies than the search had shown.

| Repeated | Now |
|---|---|
| Six commands added `--if-match` and `--if-version` to an operation | `ConditionOptions.addTo` |
| Four commands chose between a receipt and the previous record | `PreviousOption.write` |
| The JSON API, the commands and exports each spelled out a bucket's configuration | `BucketConfigFields` |
| `Scope` listed its ten fields nine times | Six of them are in `CallOptions` |
| Six acceptance classes set up an S3 client | `S3Clients` |
| Three benchmark scripts declared the same options, and started pinned commands | `testing/bench/study.py` |
| `import` and `compare` each declare `--as-of` and `--state-dir` | Left. Their help differs, and they share no logic |
| Aborting and completing an upload each look it up | Left. It is one read and one refusal |
| `RecordHead` and `StorageClasses` each list storage classes | Left. The first list is a stored format and cannot grow, and the second follows S3 |

## Dead code and large files

A search by name found only one unused internal method, since most names are used for something else too. Comparing each compiled method with every call to it found seven more.
All eight are deleted. Public methods of the client stay, even those that nothing here calls. No class or option of the product was unused.

We also read the product's comments that name a release before 0.3.0. Their code opens stored data, or refuses or guards against an old program, so none of it went.

No Java file of the product exceeds 450 lines. Two of the largest did several jobs: `SecretRotation` and `KeyAdoption` were split from `Authority`, and `CredentialReloader` from `TlsAccess`.
`Archiver` both follows the log and schedules bases. It stays whole, because skipping a gap needs the state of both.

## Details that the manual leaves out

These held for 0.6.0.

### Architecture: modules

Their host provides all of that through interfaces, so [the simulator](../docs/internals/testing.md#the-simulator) can run the same code. In a real node, `Node` builds a `ReplicaHost`, which connects a `VoterReplica` or a `ListenerReplica` to its
`ReplicaStorage` and `PeerNetwork`.

Code that opens an old release's data is in the `upgrade` packages of `consensus`, `namespace`, `listenerstore`, `archive` and `ledgerview`, so that new code need not depend on it. `ArchitectureTest` names the few classes that may use each but the archive's.

### Architecture: inside consensus

`consensus.replica` assembles a voter or a listener from `raft`, `check`, `relay`, `catchup`, `latency`, `history`, `time` and `voters`. All run on the `core` thread, which delivers messages and then calls the replica's `poll`.
Nodes exchange `PeerMessage`s in three lanes, so that votes, entries and checkpoint files do not delay each other.

### Architecture: how a request arrives

`RequestReader` charges native requests to the `Budget`. `JsonFrontEnd` and `S3FrontEnd` build native requests, and their `Forwarder` sends writes to the leader.
The `Gatekeeper` authorizes each request, and `RequestDispatcher` validates it and passes it to a `ReadScheduler`, the `WritePath` or `ControlRequests`.
Every path ends in `Call.finish`, which checks a read's credential and the node's lag again, and releases its memory.

### Architecture: a read

A fresh node skips the check for a staleness bound or a pin. A voter's reads, and long reads such as scans, run on `ReadWorkers`, which may wait for the disk. `ChangeFeed` serves the change stream from the log.

### Architecture: a write

A new leader must first apply its whole log, and `EarlyWrites` holds writes for up to 0.5 s meanwhile. A write starts at `WritePath.write`:

### Architecture: adding a kind of write

If `decide` asks for an undeclared row, or a range of up to 10,000 rows, the pipeline reads them and calls it again. So it must change nothing but its transaction.

### Architecture: copies

[A node's catch-up](../docs/internals/listeners.md#catch-up) starts at `CatchUp.poll`. `SourcePicker` chooses the source, `Download` fetches the files, `Staging` verifies them, and `Installer` switches stores by replacing one pointer file.

Ledgerview, backups, exports and the archive's bases share the package `follow`. `LogFollower` delivers the log's entries in order, with no gap or repeat, from whichever nodes are up.
`Copier` copies every object while writes continue, [without a pin](ledgerview-guards.md#scans-that-outlast-the-log). Only an archive's first base, and the first after a gap, use a pin. `Archiver` has its own log reader.

### Architecture: the two stores

Both stores implement `OrderedStore`. On every node, the `Auditor` slowly compares the data rows with a digest that the leader logs. It holds no pin, since `RunningDigest` applies each write to the sum of the rows that it has read.

### Architecture: kinds of row

`RowKind` lists every kind of row. The first byte of its keys gives its scope:

| Scope | Prefixes | Stored by | In the digest, backups and archives |
|---|---|---|---|
| `VOTERS` | `A` to `Z` | Voters | No |
| `DATA` | `a` to `q` | Every node | Yes |
| `REPLICAS` | `r` to `z` | Every node | No, so a restore clears these rows |

Conversion, the audit, backups and the archive look only at the scope. So a new kind of row needs only a line in `RowKind`, a class that lays out its keys and values, and a write that is gated by a `Feature`.

### Architecture: a voter's store

`RocksStore` is built on RocksDB. Applied rows go into a buffer that readers see at once, and `WriteBehind` hands them to RocksDB in sorted batches.
`CompactionPace` slows bulk writes before RocksDB would stall, and `DeletedRanges` lets lists skip ranges whose keys have all been deleted.

### Architecture: the listener store

`RunStore` is a log-structured merge tree, built so that an event loop never waits for the disk.

- Recent changes stay in a `WriteBuffer`. Older rows are in immutable runs, in up to eight levels, and replacing the `Manifest` moves the store to a new index.
- `PagePool` caches their pages and busy rows outside the heap, read by direct I/O through Linux AIO. Indexes are pinned only as far as they fit, so memory does not limit the store's size.
- A run's `HashIndex` finds a key for `Lookups`, or a folder's first row for `Listings`, which copies rows into the reply in their stored form.
- `Maintenance` flushes and merges on a low-priority thread, each key range at its own pace. If it lags, a second thread helps, and at last `apply`.

### Architecture: the format level and limits

The [format level](../docs/reference/formats.md#the-format-level) is a field of the logged `Membership`, so every node learns it at the same index. `ClusterLevel.raise` requires the new level of every peer before it logs it.
Until a node has applied that entry, `FourthLevelFields` refuses requests that an old node would misread, and a `Feature` disables each new format.

Other modules derive their limits from `Limits`, and `Sizing` derives a node's buffers from its heap, cores and `node.json`. `Limits.require` keeps a node from starting if two limits disagree.

### Architecture: a node's threads

Slow work has its own threads: `handshake` for TLS, `encode` and `read-for-write` on the leader, `log-writer`, `apply`, `merge` and the readers that may wait for the disk. A listener applies small entries on `core`.

### Architecture: how a request arrives

### Adding a kind of write

Add the write's message to `client.proto` and its validation to `WriteRules`. Implement `WriteOp` in `namespace.write.op`, change objects only through `ObjectRow`, which keeps their [versions](../docs/concepts/versions.md), and name the class in `WriteOps`.
The pipeline handles ordering, retries, deadlines, revocations and size limits.

`decide` may be called again, so it must change nothing but its transaction.

### Kinds of row

`RowKind` lists every kind of row, with its scope: voters only, data, or every replica. Conversion, the audit, backups and the archive look only at the scope.
So a new kind needs only a line there, a class that lays out its keys and values, and a write that is gated by a `Feature`.

## A read

A default read waits for a [read check](../docs/internals/listeners.md#read-checks). No clock is involved. On a listener, it starts at `ReadScheduler.submit`:

1. On a `request` thread, the read waits in `ParkedReads` for the next check to start.
2. On the `core` thread, `ReadChecks` starts that check. `QuorumGatherer` accepts the leader's commit index once a quorum has shown no higher term.
3. Once that index is applied, the `ReadGate` releases the reads. Credentials take turns (`LoopTurns`), and `LoadShedder` refuses some reads under overload.
4. `PlainAnswers` answers about 200 reads at a time from one `NamespaceView`, the namespace at one index. Those that lack pages wait in `WaitingBatches`, and hold no thread.

### Glossary: the log

- **Position:** an index with its term and hash. Each hash covers the previous entry's hash, so two logs that share a position agree up to it.

- **Era:** a stretch of the log with one term and one set of voters.

### Glossary: storage

- **Run** (SSTable): an immutable sorted file in a listener's store.
- **Merge** (compaction): rewriting runs into the level below.

### Architecture: a read and a write

1. The request becomes a `WriteOp`, which declares the rows that it reads. On the `decide` thread, the `WritePipeline` fetches them, and waits until earlier writes to its keys are decided.
2. `Decider` answers a retry with its first outcome, and refuses a write whose [deadline](../docs/concepts/retries.md#writes-whose-outcome-is-unknown) has passed.
3. The `WriteOp` decides in a `Transaction`, which also sees writes that are decided but not yet applied. The outcome joins the `Draft` of the next entry.
4. Raft's `Leader` streams the entry to the followers. It commits, and the callers are answered, once the `FileLog`s of a `Quorum` have synced it.
5. Followers send it to their listeners at once. A listener logs it and passes it on only when it is known to be committed.
6. Each node's `ApplyThread` writes its rows and log position in one batch, and publishes a new `NamespaceView`.

### Architecture: adding a kind of write

The pipeline handles ordering, retries, deadlines, revocations and size limits. It also keeps buckets' totals (`BucketAccounts`) and blobs' counts (`BlobCounts`).
