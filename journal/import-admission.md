# Which buckets take an import

## The problem

Release 0.5.0 let an import write to any bucket, and worked out for each row whether a delete might have come after it. It had five sources: tombstones, the change stream since an export,
migrations that the import began for itself, a saved position with the keys that were still held back, and two flags by which the user vouched. 52 files in `bugs/` concern this module.
Each source had an edge, and the last one showed the pattern: a key that a quota had held back was written after the last saved position, so a resumed `--overwrite` undid a client's delete.

## Options

| Option | Verdict |
|---|---|
| Save the position before each held-back batch | Not built. A kill can fall between a write and its save. |
| Let the import begin and finish its own migration | It was built, for exports. A killed import left a migration that stopped all frees, and a resumed one after `finish` had lost its tombstones. |
| Outside a migration, only add keys | Not built. It would end the last use of times against clients' records, but breaks documented incremental imports into new buckets. That use stays an assumption. |
| **Admit a bucket once, and make each write conditional on that** | Built. |

A bucket is admitted within a migration that began before the files, or if it has never had a delete (`Admission`). The leader already kept both facts in `DeleteTracking`, and puts could already be conditional on it.
Delete markers now can too. The import then needs no memory of earlier runs: a client's record has no receipt, and its delete has a tombstone, so a repeated run sees both.

What went: the saved position, the reader of the change stream, the import's own migrations, `--writers-stopped`, the ordering of writes that swap blobs (the leader defers those frees), the ordering of exports,
and with that the list of skipped versions that each leader logged. `tools/transfer` went from 8,789 lines to 7,178, before the cut-over was added. The old design is release 0.5.0, at `d8d6d1de`.

## Three things that the rule did not cover at first

**An undo's file has no time that can be trusted.** The first idea compared the archive's last time with the migration's. But the log's time can stand still or be set back, and on an idle cluster the two are equal.
The leader does not know the index of the entry that it is deciding, so it cannot store that either. Instead each `migration begin` stores a new version in the setting `last-migration`, which archives and exports carry.
An export with that version has seen the migration, and every tombstone below it. So deletes that were made during a migration can be undone too, without finishing it.

**A removed bucket cannot begin a migration.** Making it again by hand loses its owner and quotas. So a removed name may have a migration, which the bucket that is next created takes over.

**A new bucket that counts blobs needs a migration, which is later than any file.** Asking for `--as-of` would teach users to state a false time. The import instead begins the migration before it creates the bucket,
and the leader dates that from when it began to track the name. The import does not finish it, since it cannot know that no other file follows. The cost is that such a bucket frees nothing until `migration finish`, which the import and `migration status` both say.

Ending `NO_DELETES` at a client's overwrite would have needed no migration. It fails for a blob that two buckets share: the overwrite is in one, and the later row in the other.

## The flags that stayed

`--revive` only replaces the files' own time by `--as-of`. After `finish` and a new `begin`, that time is too early, so the same command is refused with no saved state.
`--overwrite` needs a migration, and no longer implies `--revive`. A live migration needs neither, nor `--blobs-kept`.

`export --across-gaps` was deleted and then put back. Without it, the way to undo deletes before a gap is `--revive` of a whole bucket, which vouches for more.

## Missing fields

A CSV row without an etag needs `--without-etags`, since no rule tells every line of totals from an object. An S3 Inventory without classes needs `--default-class`.
The same for every CSV and JSON file was rejected: their format defines the default, as a put's does, and most small files have no such column. A cut-over refuses rows without a class, whatever their format.

## Tests

`ImportAdmissionModelTest` repeats an import among kills, quotas, a client's writes and ends of the migration, in four modes, and checks the log. Without the check for clients' records and the markers' condition, 5 of its 24 seeds failed. Without the leader's check of the tracking, 2 did.

## Details that the manual leaves out

These held for 0.6.0.

### Import, load and export: which buckets take an import

That holds in two cases, and each write is conditional on it. In any other bucket, every row that would change something is unsettled.

In a cluster that was restored, or began below format level 3, a new bucket needs a file from after the restore or upgrade.

The cluster's own export needs no time, since it proves its place in the log. It changes no stored object, and enters a later bucket of the same name only if that has the same properties.

- `--blobs-kept`. Counted blobs may come from an export or with `--revive`, and a row without data may replace a record that has some. So may a delete marker beside such a row, which may be a rename. The blobs exist, and your collector ignores every `frees` from before the last import's end.
