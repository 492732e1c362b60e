# A power cut or one failed sync destroys a voter's store

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of disks
- **Cases:** disks/power-cut-destroys-a-voters-store, disks/one-failed-sync-destroys-a-voters-store

## How it showed

The voter moved its whole store to `damaged/`. A sole voter with a trimmed log never served again, and `backup --data-dir` found no data.

## Cause

Every `Corruption` at opening counted as damage, but two ordinary faults cause one. RocksDB's source shows why:

- `log::Reader` forgives a last record of the MANIFEST that is short, but not one that ends in zeros, which ext4 can leave after a power cut.
- `ExternalSstFileIngestionJob::Cleanup` deletes its table after any failure, even a failed sync of a record that already names it.

The same reading found a third fault. A record that is all zeros, or has a flipped bit in its length, is passed over in silence. RocksDB opens the older state and deletes the later tables, even if the log no longer has their writes.

## Fix

**A record is dropped only in a copy, and only once the log has been read to hold all that it added.** Before RocksDB may write, `ManifestRepair` inspects the store. If it is refused:

1. The tables are linked into the next generation's folder, with the manifest's whole records. Up to eight more records are dropped, until every named table exists.
2. The log must hold that state's position by hash, and lead on without a gap to the highest index that the log or any dropped table shows.
3. Every block of every named table must pass its checksum.
4. The original is linked into `damaged/before-repair`, and then `state/live` is switched. An interrupted repair starts again from the untouched original.

Otherwise the store is set aside unchanged. So is one that opens, but has an unnamed table with later writes, while the log does not lead on from its position.
A rescue makes the same trial in its scratch folder. It also reads `damaged/state` if the live store is empty, which recovers folders that 0.4.0 gave up.

Rejected:

- Cutting the manifest in place by its appearance. A synced record can come to look torn after its log is trimmed. The cut store would pass its audit, and lose those writes.
- Dropping only one record. RocksDB writes the edits of several jobs under one sync, so the ingestion's need not be last.
- Judging unnamed tables by the log's record of trimming, as the first attempt did. A loaded or restored voter has no such record.
- Giving up ingestion. It would not help against the tear.

## Cost

Each start inspects the store once more. A repair reads the whole store. The original takes no room at first, and up to the store's size as compaction replaces its tables, until an operator deletes it.

## Tests

`ManifestRepairTest` uses real RocksDB, a sole voter and a trimmed log, and compares every key. It tears the last append at offsets throughout, fails each sync of the repair, and cuts the power before each.
A Java test cannot fail RocksDB's own sync, so it deletes the table as RocksDB would. The case above fails the real call.

## After the log is trimmed

A starting node sets such a store aside. A rescue mends one flipped bit in each record, which the record's checksum identifies, and does without `CURRENT` if there is only one manifest.
It works in its scratch folder, and the backup must match the log's digest. See `ManifestRepairTest.aRescueMendsAFlippedBitOfARecordWhoseLogIsTrimmed`.

## Zeros in the middle, and a manifest larger than the heap

Both were found in 0.5.0, by reading RocksDB's source against our comments.

- We took a record of zeros for the manifest's end. `log::Reader` skips to the next block of 32 KiB and goes on, and complains only if a record crosses an end of the gap.
  The store then had its latest position and lacked an earlier table, so a sole voter deleted that table and gave 404. Zeros with anything after them are now damage, which the repair above handles.
- Every start read the whole file into the heap, and RocksDB replaces it only at 1 GiB. Voters that had run for months could not start. It is now read a block at a time, and replaced at 1 MiB.
  RocksDB raises that limit by itself to six times the size of a fresh manifest, so a store of many tables does not rewrite it at every flush.

A conversion drops a torn last record of its source in place, since its result is checked against the log's digest.

`ManifestRepairTest.zerosBeforeLaterRecordsLoseNoTable` and `aManifestIsReplacedOnceItHasGrown`, and `ListenerCopyTest.aConversionGoesOnPastATornRecordOfItsSource`.

## A spare manifest

Wider damage to a synced record left a sole voter down once its log was trimmed. `SpareManifest` now copies the manifest within a second of each change, and at a close.
A start or a rescue gives the copy the same trial as the original: its tables must exist and pass their checksums, and the log must lead on from it. So an old copy is refused, and never believed.
The first version read the whole manifest for each copy. Damage while the voter ran then stopped the copies, and the next trim made the last one useless. Now only new records are read from the original (`SpareManifestTest`).
A sector that cannot be read is no proof of damage, so a start does not repair it, and sets the store aside once the fault has lasted. A rescue then takes the copy. At first it ended with the read's error.
That leaves a crash within a second of a compaction, together with damage to the manifest. It is then the loss of a sole voter's only copy, as is damage to a table.

`ManifestRepairTest.theSpareManifestRebuildsLostRecordsWhoseLogIsTrimmed` replaces a test that was expected to fail, whose store had never been opened by a node. `aSpareManifestThatLacksTrimmedWritesIsNotTaken` guards the refusal.

| Considered | Why it was not built |
|---|---|
| Merge the tables | It needs each table's deletes and sequence numbers, which `SstFileReader`'s iterator hides. The Java binding has no `RepairDB`. Its library does export `rocksdb_repair_db`, but an ingested table's sequence number is only in the manifest, so by reading that would put old rows over new ones. |
| Keep a copy of the manifest at each trim | A later compaction deletes tables that the copy names. Copying after every change, as above, avoids that. |
| A sole voter trims only up to a checkpoint that it keeps | It holds replaced tables, up to the store's size again, to guard a file of a few MiB. The tables beside it stay as exposed as before. |
