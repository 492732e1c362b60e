# A node installs a copy whose sync failed, or a conversion with rows missing

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the listener store, and a review of file handling
- **Cases:** review/copy-is-installed-after-its-sync-failed, lstore/conversion-without-progress-file-loses-keys, lstore/conversion-with-missing-table-never-recovers

## How it showed

After one failed sync, a voter resumed its download and counted with tables that were zeros on the disk. A listener that lost one `range-N` file
during a conversion became ready, and denied that stored keys existed. One that lost a RocksDB file reopened its folder for ever.

## Cause

Linux serves unsynced bytes from memory, and the next sync succeeds without writing them. A range with no record began again, from tables that it had
already dropped. Only a read-only opening of RocksDB took a missing file for damage.

## Fix

The first download of each opening moves the held bytes to new files. Writing them again in place was tried first: on ext4 they were still zeros after a fresh mount.
Deleting them at the failure would miss a kill just after it. An install stops if any
check of a staged file has failed; it used to sync that file again and go on.

A conversion is installed only once its rows have the count and digest that the leader logged. Rows that the digest leaves out are never dropped from the source.
A missing plan, table, `CURRENT` or `MANIFEST` is damage, so the conversion is set aside and the listener copies afresh.

## Tests

`VoterCopyTest.bytesWhoseSyncFailedAreNotInstalledUntilTheyHaveBeenWrittenAgain`, and the tests of `ListenerCopyTest` whose names begin `aConversionThat`.

## Cost

A download that resumes after a restart rewrites what it holds. A conversion ends with one scan of the new store, on one thread.
