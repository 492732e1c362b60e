# Byte layouts and small files

[Formats](../docs/reference/formats.md) says what an operator meets on disk, and how each format carries its version. The layouts below matter only to code that reads or writes them.

## Details that the manual leaves out

These held for 0.6.0.

### Stored and wire formats: a node's data folder

| Path | Contents |
|---|---|
| `lock` | The file that the running process locks |
| `identity` | The cluster id, node id, role and format level. Any other node refuses the folder, except that the listeners of one cluster accept each other's folders. |
| `voter` | [A voter's election state](#stored-and-wire-formats-a-nodes-data-folder) |
| `revoked.txt` | The authority's signed list of revocations, once there are any. A voter with a `--watermark-dir` has a copy there, as `CLUSTER.VOTER.revoked.txt` |
| `log/NNNNNNNNNN.log` | Log segments of up to 16 MiB, numbered consecutively |
| `log/trimmed` | How far the node has trimmed its log, so that it can keep the log when its store is damaged |
| `log/replaced` | In a voter's log that took the place of a lost one, until the voter has caught up |
| `log-cold/BASE-LAST-HASH-NUMBER-BYTES.log` | Hard links to trimmed segments, possibly with gaps between them. Names that end in `-detached.log` are from a log that was replaced, and may hold entries that never committed. `log-cold/eras` proves segments that name no membership. You may delete them while the node is stopped. |
| `state/live` | The number of the live store, so replacing this file installs a checkpoint. It also records whether a listener has found the voters on a different log. |
| `state/rocksdb-N/`, `state/runs-N/` | A voter's store, and a listener's. A voter keeps a copy of RocksDB's manifest in `spare/`, which repairs a damaged one |
| `state/converting-N/` | A RocksDB store that a listener is converting, with the runs so far and the `plan` |
| `state/staging-N/` | A checkpoint that is being received, in files that are named by checksum and size |
| `state/checkpoint-ID/` | Hard links to the files that another node is copying |
| `set-aside/INDEX-HASH/` | [A store that a listener has set aside](../docs/operations/runbook.md#a-listener-has-set-a-store-aside), which only an operator deletes |
| `damaged/` | Data that failed a check: every such log, and the last and largest stores. You may delete it once the node is ready. |
| `quarry-meta.unfinished` | An empty file, left by an interrupted `restore`, `load` or `--create`, which may be repeated. No node starts on the folder if `identity` is missing. |
| `quarry-meta.home` | Where a voter last ran, and on which files, so that it can tell a copy |
| `quarry-meta.contacts` | The nodes that a listener last knew, which it uses as further seeds. A voter's names the listeners that may have old changes. |
| `quarry-meta.committed` | The index and hash of an entry that a voter has applied, for `backup --data-dir`. It is never synced. |
| `quarry-meta.probe` | Random bytes, which the node writes to test a disk that has given errors. You may delete it. |

### A voter's state

The `voter` file holds the term, the vote, the start id and the history id. To recognise an old disk, it also holds a write counter, earlier watermarks, proofs of commits that its log lacks or that were discarded, and the changes of voters that it has seen.

### Stored and wire formats: small files

`identity`, `voter`, `log/trimmed`, `log/replaced`, `log-cold/eras`, `state/live`, `quarry-meta.committed`, the start mark, the watermark and a segment's header share one layout. Numbers are
big-endian, and the messages are defined in `storage/replica/src/main/proto/storage.proto`.

```
magic (4 letters) | version (4) | protobuf message | CRC32C of all before (4)
```

### Stored and wire formats: log segments

A segment starts with a 30-byte header that has the segment's number and a random salt. Records follow, and the rest of the file is zeros. A record has this layout:

```
body length (4) | synced offset (4) | CRC32C of the body (4) | CRC32C of the frame (4) | body
```

The frame's checksum also covers the salt and the record's offset. The first record is a `SegmentStart`, which names the log position that the segment follows, and so cancels any later entries in earlier segments.
The other records are `Entry` messages (`core/consensus/src/main/proto/log.proto`). A clean stop appends an empty record.

A bad record in the newest segment is cut off as a torn write if the file ends inside it, one of its 512-byte sectors is all zeros, or everything from its last bytes onwards is zeros.
It is damage in every other case, and also if a single flipped bit elsewhere in it explains it, or a later record's synced offset lies beyond it.

### Stored and wire formats: entries

An entry's payload holds its row changes, session events and the running digest, as `namespace.codec.Payload` defines. Its first byte is its version.
Version 1 is plain, version 3 adds tagged sections for newer features, and version 2 is either of those inside an LZ4 block.

### Stored and wire formats: rows

Both kinds of store use the keys and records that `namespace.codec.Keys` and `Records` define. The first byte of a key gives the row's kind, and `RowKind` describes each kind.
The version of all rows is the first byte of the row `z`.

| Prefixes | Contents |
|---|---|
| `b`, `o` | Buckets and objects |
| `c` to `j` | Buckets' owners, quotas and settings, blob counts, uploads and parts |
| `k`, from level 4 | Removals of parts that wait, and why |
| `l` to `n`, from level 4 | Old versions and delete markers, the place of a key's null version among them, and the marks of versioned buckets |
| `r`, `s`, `z` | Write sessions, and the store's log position and earlier eras |
| `t` | [Settings](#stored-and-wire-formats-settings) |
| `u` to `y` | Complete marks, buckets' totals, tombstones, and the time of each bucket's latest imported listing |
| `I` | [Answers to writes with ids](../docs/concepts/retries.md#retries-over-http), on voters only |

Backups and archives contain the rows `b` to `o`, and some settings.

### Stored and wire formats: settings

A setting's name serves as its version.

| Name | Contents | In backups |
|---|---|---|
| `credentials/…` | Revocations, and the times at which root secrets end | No |
| `storage-class/NAME` | A known storage class | Yes |
| `time-reset/NUMBER` | The log's time before and after a reset | Yes |
| `time-doubts`, `time-restarts`, `time-unwatched` | Jumps of the clocks, outages, and the time in which no leader watched the clocks | Only `time-doubts` |
| `time-restored` | The time of the first entry after each restore or load | Yes |
| `removed-buckets/…` | Bloom filters of removed buckets' names, and of those that shared blobs. A false positive makes a new bucket need a migration, or marks it. Also whether an absent key has been deleted. | Yes |
| `last-migration` | The version of the latest `migration begin`, by which an export proves that it is later. Nodes of 0.5.0 store it, but do not pass it on. | Yes |
| `answer-clock` | The clock by which remembered answers expire | No |
| `key-ranges` | The map of key ranges | No |

### Stored and wire formats: a listener's runs

The `MANIFEST` names `.run` files, which consist of checksummed pages. `listenerstore.Manifest`, `RunSummary`, `PageFormat`, `HashIndex` and `KeyHash` define them.
The manifest's fifth byte is its version: 2, or from format level 4 on, 3 while over three levels are in use. A listener converts runs that it flags as version 1.

### Stored and wire formats: a backup

A backup is a sequence of standard LZ4 frames, with block and content checksums. No frame ends within a message or within the header. Its fields are written as by Java's `DataOutput`, and its messages, from `client.proto`, have length prefixes:

```
"quarry-meta backup" | version | cluster id | index | setting count | (name | BytesValue)...
bucket count | BucketRecord... | format level or 0 | (true | StoredRow)... | false
(true | BucketObjects)... | false
object count | digest | whether the digest was compared with the log's
```

This is version 3, and earlier versions can still be restored. `restore` refuses a level above its own. A `StoredRow` is [a row of another kind](restructuring.md#kinds-of-row), such as a blob's count, and an archive holds its changes in `ChangeEntry.other_rows`.

An unfinished backup, export or base keeps its scan in the folder `FILE.scan`, which `storage/archive/src/main/proto/spool.proto` describes (version 1).
If that folder is damaged or has another version, it is emptied, and the scan starts again.

### Stored and wire formats: an archive

| Path | Contents |
|---|---|
| `lock` | The file that the archiver locks |
| `manifest` | A [small file](#stored-and-wire-formats-small-files) with the magic `QMAM`. Its version is that of the entire archive: 3. An older one is raised. |
| `bases/INDEX.backup` | [A backup](#stored-and-wire-formats-a-backup). `next.backup` is a base that is not yet part of the archive. |
| `changes/INDEX.changes` | The entries after that index, in blocks. A new file starts at each base's index, at each start of the archiver, and after 4 GiB. `next.changes` is a file whose first block is not yet durable. |

The manifest (`storage/archive/src/main/proto/archive.proto`) has the cluster and history ids, every base, and each file's first position, last position and durable length.

A block of changes has this layout:

```
"QMA" | version (1) | previous index (8) | last index (8) | time (8) | page length (4) | packed length (4)
CRC32C of the packed bytes (4) | CRC32C of all before (4) | a ChangePage of full entries, as a Zstandard frame
```

Bytes are synced before the manifest names them, so any fault within the manifest's lengths is damage, and anything beyond them is ignored. A file that starts
after the end of the previous file marks a gap. If it was fetched from within that gap, its start has no hash and the time of its first entry, until the two join. Files from index 0 up to the archive's beginning are treated as expired, and may end before that beginning.

#### In a bucket

| Key, after the prefix | Contents |
|---|---|
| `manifest` | The manifest at version 2, which adds the epoch, the id of the archiver's run, and each file's NAME. It is replaced only with `If-Match`. A folder with this version is refused. |
| `probe` | An object that is written at each start, to check that the server enforces conditions |
| `bases/NAME.backup` | [A backup](#stored-and-wire-formats-a-backup) |
| `changes/NAME/OFFSET-HEADER` | One block. OFFSET is its place in the file, in 12 digits, and HEADER repeats its first 44 bytes in hexadecimal. |

NAME is `INDEX-EPOCH-SERIAL`. Each run of an archiver raises the epoch and numbers its own files, so no key is used twice. A file without a NAME was copied from a folder, and is a single object under its original path.
This layout does not depend on the cluster's format level.

### Stored and wire formats: ledgerview's database

The version is in the table `ledgerview_meta`. It is 6. A mirror raises an older database when it opens it, and earlier releases then refuse it. It verifies each view and closed period against its earlier checksum before it replaces that, and no amount changes.

### Stored and wire formats: credentials

- **Certificates and keys** are PEM files. Keys are P-256, although an authority may use RSA. The subject is `CN=name, UID=key id, OU=role, O=cluster`. A tenant has the role `limited-read` or `limited-write`, and its bucket patterns in `L`.
- **An access key** consists of `QM`, then `R` or `W`, and the key id, in 19 characters. The root secret's fingerprint, the name and any patterns follow.
- **`access-keys.secret`** has 64 hexadecimal digits, and may have the previous secret on a second line. A new secret begins with `C1057E12` and the CRC32C of the cluster id.
- **`revoked.txt`** and **`adopted-keys.secret`** have their version in the first line. They name the cluster, unless an older release wrote them, so that other clusters refuse them. A list also has the line `secret:FINGERPRINT` for a root secret that names no cluster. Nodes refuse the adopted keys of version 1, which has no `limited` keys, until they are adopted again.
- **`authority/*.sha256`** and **`limited-keys.txt`** have one hash or access key on each line, and no version.

### Stored and wire formats: the native protocol

Nodes send each other a new field at any level if 0.5.0 can safely ignore it, and otherwise only from level 4.

### Stored and wire formats: tokens and other files

| Item | How its version is known |
|---|---|
| An unfinished backup's `checkpoint` | By its first four bytes |

### Stored and wire formats: tokens and other files

| Item | How its version is known |
|---|---|
| A cursor's token | By its prefix, which is `v1:`, `v2:` (with a history id and a hash) or `v3:` (with an era too) |
| A continuation token for objects | By the first byte of its URL-safe Base64, which is 1. `haproxy.cfg` routes a listing by this form. |
| A continuation token of S3's ListBuckets | By its ending, which is `!` and the name's CRC32C |
| A snapshot's token | By its first word |
| `node.json`, and an import's position file | By the field `version` |
| An [export](../docs/guides/import.md#export) | By its first line, in which `historyId`, the log's `hash` (at `hashIndex`, if given) and `deletesKnownThrough` are optional. The version is 1, or 2 if the file has attributes, parts or other data of level 3, or 3 if it has a versioned bucket. |

| Path in the data folder | Contents |
|---|---|
| `quarry-meta.unfinished` | Left by an interrupted `restore`, `load` or `--create`, which may be repeated |
| `quarry-meta.home`, `quarry-meta.contacts`, `quarry-meta.committed` | Where a voter last ran, the nodes last known, and an applied entry for `backup --data-dir` |
| `quarry-meta.probe`, `quarry-meta.ballast` | A test of a failing disk, which you may delete, and 32 MiB that the node gives up when the disk is full |

### Backups and archives

A backup is a sequence of standard LZ4 frames with checksums. This release writes version 3, and restores every earlier one. `restore` refuses a format level above its own.
An unfinished backup, export or base keeps its scan in the folder `FILE.scan`, and starts again if that is damaged.

An archive has a `manifest`, a backup for each base as `bases/INDEX.backup`, and the entries after an index as `changes/INDEX.changes`. Its version is 3.
In a bucket, a base is `bases/NAME.backup`, and each block of changes is an object under `changes/NAME/`.

### Ledgerview's database

The version is in the table `ledgerview_meta`. It is 6. A mirror raises an older database when it opens it, and earlier releases then refuse it. No amount changes.

### Credentials

Certificates and keys are PEM files. Keys are P-256, although an authority may use RSA. The subject is `CN=name, UID=key id, OU=role, O=cluster`, where a tenant has the role `limited-read` or `limited-write`, and its bucket patterns in `L`.
`revoked.txt` and `adopted-keys.secret` have their version in the first line, and name their cluster, so that others refuse them. Adopted keys of version 1 must be adopted again.

### The native protocol

In place of a TLS handshake, a client may send the five bytes `QREV?`. The node answers `Q` and the number of ids in its `revoked.txt`, in four bytes, big-endian, and hangs up.

The release archive's `proto/` folder has the clients' schema. `Hello` and `Welcome` name the release and its newest format level. A caller names the newest form of listing that it can read in `Request.page_form`.

### Tokens and other files

Cursors' tokens begin with `v1:`, `v2:` (with a history id and a hash) or `v3:` (with an era, a stretch of the log with one term and one set of voters). A listing's continuation token is URL-safe Base64 whose first byte is 1, by which `haproxy.cfg` routes it.
`node.json` has the field `version`. An [export](../docs/guides/import.md#export) has it in its first line: 1, or 2 with data of level 3, or 3 with a versioned bucket. That line may lack `historyId`, `hash`, `hashIndex` and `deletesKnownThrough`.

Four files are kept outside the data folder:

| File | Contents |
|---|---|
| `/dev/shm/quarry-meta-USER/CLUSTER.NODE.mark` | [The start mark](../docs/concepts/voters.md#verified-voters), which must not survive a reboot or be copied |
| `CLUSTER.NODE.clock`, beside the start mark | The time from which the next process measures its outage |
| `CLUSTER.NODE.watermark`, beside `node.json` | [The watermark](../docs/concepts/voters.md#old-copies-of-a-folder). Never restore an old copy over it. |
| `CLUSTER.founded`, in the admin's credential folder and `~/.local/state/quarry-meta` | That `bootstrap` has run, or that a command found the cluster serving |
