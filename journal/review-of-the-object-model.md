# Review of totals, copies, uploads and bulk loads

This review is model-labelled, and independent of the code's author. It read the code behind each new promise, and then tried the likeliest break on real processes.
All runs shared four cores of a machine whose load average was 70 to 120. The scripts were not kept.

## What failed

| Failure | How it was found | Change |
|---|---|---|
| A copy of a key onto itself, with `returnPrevious`, gave back the record whose blob it still held. Such a copy does not mark its bucket, so a caller that frees displaced blobs was not refused | Reading, then `SharedBlobsTest.aCopyOntoItselfDisplacesNothing` | It displaces nothing, as a patch and a rename onto itself do |
| A program that changes a class by putting back the fields that it knows would have stripped an object of its parts, which the leader then frees | Reading, before uploads landed | A put with no data and the old size and etag keeps the parts |
| Every JSON `scan` got `UpgradeRequired` below level 3, so a JSON mirror could not start during an upgrade. The gateway always sets `knows_other_rows`, which counted as a new field | A script's first snapshot, and 952 violations in `--upgrade-from` | The field is taken at any level. `JsonTranslationTest` sends each JSON read and write of 0.3.0 through the gate |
| `load` refused every export with `countBlobs`. One change forbade unknown properties while another taught it this one | Reading, then a real export | It is allowed |
| The rig sent `objectModel` to nodes of 0.3.0, which rightly refused it: 252 violations in `--upgrade-from` | The run after the fix of `scan` | It sends the field only after the upgrade |
| Once a record has attributes, 0.3.0's `backup` and `export` stop with "the node's store is damaged". They write nothing | The real programs | The changelog says so |
| The manual said that backups keep a bucket's id. A restore kept 41 of 44: only a bucket that has been configured has its id among the data | A restore | The manual says so |

Both the third and the fifth showed in a run with `--upgrade-from`, which the features' authors had not made.

## Histories

Each had three voters. The first two had two listeners and six JSON writers with idempotency keys, and met eight faults: a restart with a copy of the disks, a paused leader, two killed leaders,
an empty listener, a voter and a listener on old disks, an empty voter, and a kill of every node. Each read of totals was compared with the change stream at its index.

| Workload | Writes | Totals compared | Blobs freed | Violations |
|---|---|---|---|---|
| 210,000 keys written by 0.3.0, upgraded under writes, with one more leader killed while it counted. Then batches across buckets, copies, patches, quotas, and sizes of 2^62 | 7,004, with 96,039 changes | 66,078 | 1,052 | 0 |
| Uploads with replaced and unused parts, aborts, copies and puts of a class. At the end everything was deleted, and each blob had to be freed once | 6,957 | 4,115 | 4,351 | 0 |
| One writer, whose 1.5 million changes are nearly three turns of the journal of totals, while 36 of 40 buckets fell idle. Three leaders were killed, and the listener emptied. Compared with the writer's own sums | 1,500 batches | 12,160 | | 0 |

| `faults run`, 3 voters and 2 listeners | Seed | Faults | Operations | Result |
|---|---|---|---|---|
| `--operators`, at `ee270aeb` | 616547991 | 8 | 89,453 | Passed |
| `--upgrade-from`, at `ee270aeb` | 285417418 | 3 + 2 | 166,631 | Failed, by `scan` |
| The same, with that fixed | 285417418 | 10 + 2 | 149,932 | Failed, by the rig's field |
| The same, with both fixed and with uploads | 285417418 | 10 + 7 | 168,059 | Failed, by one false alarm. Its history passes the corrected checker |
| `--operators`, with uploads | 471520636 | 8 | 72,071 | Passed |

**The false alarm.** Two deletes of one key had unknown outcomes, and the log had both. One got 504. The checker gave the first change to the other, though that began 2.5 s after the change's log time,
and then found the second change too late for a write that got 504. It now spends such writes first. The order only chooses among explanations that obey the same rules, so it cannot hide a violation.

**Bulk paths.** `restore`, `load` and `bench create` were killed while they built, and `restore` also between finishing two voters. `up` refused the folders, and a second run completed them.
A cut backup, a flipped bit, a cut export and a missing row were each refused. After a restore, three voters and a listener had the source's totals. Deleting the holders freed exactly the right 40, 725 and 300 blobs after two restores and a load.

**Programs of 0.3.0.** Its mirror, archiver and `watch` followed attributes, batches across buckets and an owner, and this release exported all of those from that archive. At the first copy all three were refused, and the archiver and `watch` exited.
So one tenant's first copy stops an old archiver, and the changelog now names it among those to upgrade first.

## Pauses in writes

An earlier `--operators` run paused writes for 16 s. Its files were not examined. The first run above had three long pauses. In one, of 13.5 s, two of three voters were down.
The others, of 15.5 and 43 s, began 8 and 4 s before the fault that then took the majority away. At the second, every voter fell silent, and the rig's own copying of a folder stood still for 5.6 s.
At the first, the leader was silent until just when the rig's copy of its folder ended. The last run's pause of 57 s also began 23 s before its fault, while the rig stood still between two faults, where it copies folders. That points to stalls of the shared file system, but it was not traced. The rest of each pause went to starting JVMs, which took 13 to 20 s, and to elections.

## The tests that changed

| Test | Verdict |
|---|---|
| `RememberedAnswersTest` | It had come to accept the log's end as the index. It now also requires that exactly that entry changed anything |
| `S3IfMatchTest` | It had stopped naming the first request, and names it again |
| The damaged backup in `BackupWriterTest` | The bit that LZ4 ignores is flipped again, and must change nothing that is read |
| `RollCallTest`, two damaged stores | The system is right: a whole log may rebuild a store, so the test needs a durable trim to demand a checkpoint. The old schedule is back as a second test, which demands reads and a write |
| `CatchUpTest`, a listener keeps its log | The system is right. A listener promises nothing about its disk, so without a flush it may need a checkpoint |
| `RestoredVersionsTest`, `DataFolderTest`, `VoterCopyTest`, `JsonRefusalTest`, `BackupTest`, `StorageClassesTest`, `MadeUpWritesTest` | As strict |
| `UnknownFieldsTest` | It skips a map's entries, whose unknown fields the parser drops |
| `SeededPeriodsTest`, `FaultsTest` | Stricter |

The second look of `upgrade` is right for what it claims. A first look of an abandoned attempt counts for 30 s, and a listener that is missing at both looks is still missed. It is then shut out, and answers nothing wrongly.

### A second look

Another model-labelled review judged the later changes, by their diffs.

| Test or checker | Verdict |
|---|---|
| The rig's `Replay` | Sound. The filters and the rules of a match are as before, and each unknown write is still spent at most once, so any order that succeeds is a legal explanation. A new test shows that two deletes that both got 504 still raise P7. Without the new order, the legal history in `WriteCheckersTest` raises it too |
| Its alarm | The history had been deleted, so it was not examined again. The run's report fits the account above: one delete, with no answer in its entry. That the history passes the corrected checker rests on the first review's run |
| `Tour` | As strict. It drops `objectModel` only before the upgrade. It leaves out lists of parts, so only `BlobRaces` and the simulator make those |
| `ObjectStoreExampleTest` | It had come to accept an object with neither a location nor parts, and rejects that again |
| `RightsTest`'s table | Weaker. Its own uploads mark the buckets, after which the native `read_changes` rows are refused, and cannot show a leak. Two rows now ask with `object_model` |
| `ObjectStoreMishapsTest` | As strict. A batch still moves a blob in both orders, and the wait for the collector now includes the removal of parts |
| `S3WriteTest` | As strict. CopyObject is supported now, and `AwsSdkTest` has its refusals |
| `ListenerCopyTest` | As strict. The new prefix has the same scope as the old |
| `BucketUsageTest` | Stricter. Now even a write that changes the totals must log no row for them |
| `MemoryStore.splits` | As strict. It may give fewer keys, as its interface allows, and `PinAndScanTest` still demands an exact number |

`compare` had no test with multipart objects. The one that was added found no fault.

## Read, and not tried

- Rights cover both ends of a copy and every bucket of a batch, in `Grant`. No cluster with credentials was run.
- A tenant can delete its empty bucket and make it again, without owner or quotas. The leader now refuses that delete: the node that checks the credential passes its patterns on with the request.
- Deleting a bucket also clears the bucket's mark, while another bucket may still hold a copy. An old sweep of the new bucket's blobs would not be refused.
