# `import` lets older data win

- **Kind:** lost data
- **State:** assumed
- **Found by:** independent model-run testing of import and export
- **Cases:** operator/import-lets-superseded-row-overwrite-newer-record, operator/import-lets-older-row-win-in-long-file, leads/import-keeps-deleted-objects-location, operator/import-guesses-at-ambiguous-times, operator/import-drops-rest-of-damaged-gzip, known/import-revives-deleted-key

## How it showed

With exit code 0, an older row changed a newer record's class, a deleted key came back, a row with a time in the repeated hour of a change of clocks was dropped, and half of a damaged gzip file was left out.

## Cause

A key's rows were merged before the stored record was known, and only within 100,000 rows. Nothing in the namespace records a delete. `Times.parseMillis` took the earlier offset, and a time without seconds
for an exact one. `GZIPInputStream` takes a bad later header for the end.

## Fix

- `SortedInput` sorts all rows by key on disk before any is stored. `Settlement` takes a key's rows oldest first over the stored record. Taking them in the files' order is not enough: a later row
  of the same content would inherit a location, and then supersede the marker between the two. Remembering markers across chunks would need as much disk as sorting, and would not mend the merging.
- A cluster's own export is older than all that the cluster holds, so `OwnExports` lets it change no stored object, and reads the deletes since its index from the change stream. For each chunk it stats the keys first and reads the
  stream second, so a key that is deleted meanwhile is seen one way or the other. Where the log is too short it refuses, and `--revive` vouches.
- At level 3, `DeleteWatch` [covers the time between that reading and the put](../import-tombstones.md#own-exports). Before, a key that another writer both wrote and deleted in that time came back.
- Below level 3 nothing can cover that time, so the import [refuses every free key and missing bucket](../import-tombstones.md#free-keys-below-level-3), unless `--writers-stopped` vouches that there is no other writer.
- A row from elsewhere takes a free key only if the leader can tell that the key was not deleted after the file: no client has deleted from the bucket, or
  a migration has kept tombstones since before the file was begun. A change of class that no time proves is unsettled. See [the design](../import-tombstones.md).
- A bucket that was removed below format level 3 left no trace, so a cluster with such a past [vouches only for later files](../import-tombstones.md#buckets-that-were-removed-below-level-3).
  `MigrationTest.aBucketThatThePreviousReleaseRemovedStaysRemoved` was expected to fail until then.
- A local time that comes twice or never is a bad row. Carrying a range would not do, since a new key would be stored with a guess. Times within a minute that one may have been cut to, and times in the future, settle nothing.
- `StrictGzipStream` requires that nothing but zeros follows the last member.

## Tests

`ImportOrderTest.aFileFromElsewhereDoesNotBringBackADeletedKey` was expected to fail until deletes were tracked. `MigrationTest`, `DeleteTrackingTest` and the fault rig's
`imports` checker cover that too. `ImportRaceTest.theKeyStaysDeleted` fails without `DeleteWatch`, and `theKeyStaysDeletedBeforeTheUpgrade` was expected to fail until the refusal. For the rest, `ImportOrderTest`, and `ReadingTest.aTimeThatComesTwiceOrNeverIsRefused` and `aGzipFileMustEndWithAWholeMember`.

## Cost

An import needs scratch space, stores nothing until it has read everything, and reads everything again when it resumes. A position that 0.2.0 noted is not resumed.
Importing a cluster's own export reads the log from the export's index on, and stats every key once more. To bring back keys that were deleted after it now takes `--revive`.

## What remains

These two are [assumptions](../assumptions.md):

- Times that clients give are believed, [except during a migration](../import-order.md). If a client replaces an object with a record that it dates earlier, a row of the replaced object counts as newer.
- A time from a wrong clock passes for a true one once the present has overtaken it.

## An attempt at the rest

[This patch](../import-spares-clients-records.patch) has imports leave receipts outside a migration too. There a row then replaces or removes only a record that an import wrote, and any other key is unsettled, with the advice to begin a migration.
Imports of changes over earlier imports keep working. It is not in the product, for these reasons:

- It refuses every newer row over a client's record outside a migration, which the manual allows. A record does not say when it was written, so a backdated put looks like any old object.
  Of the 225 tests that were run, eight rely on that use and failed, as did the control of operator/import-guesses-at-ambiguous-times.
- Nothing removes those receipts, since no `migration finish` follows. That is a row for each batch, on every node, even after the bucket is gone.
- It does not cover a row that keeps the object and changes its fields, or a versioned bucket, where the put is hidden and not lost.

Having the leader give each backdated put a `placedMs` would be exact, and was not built. It adds bytes to every record of a store that gives its own times, and refuses the same rows.
`ImportOrderTest.outsideAMigrationNoRowReplacesABackdatedPutThatIsLaterThanItsFile` is expected to fail.
