# `import` replaced an object that a rename brought with an older time

- **Kind:** lost data
- **State:** fixed

No release had it. `MigrationTest.norDoesItOutsideAMigration` showed it.

An inventory lists a key with a time. Afterwards a rename with `keepModified` puts an older object at that key. The row was now provably newer by the two times, which was all that
the import had, so it replaced the object and exited with 0.

The cause was that one field had two meanings: when the data was written, and when the key got it. Such a rename now stores the second in the record, as `placed_ms`, for about 9 bytes.
The import goes by the later of the two.

| Other fix | Why not |
|---|---|
| A tombstone on the target | This was the first fix. Only a migration keeps tombstones, and a restore drops them. It is gone |
| Replace no stored object in a bucket with untracked deletes | Every such bucket would need a migration for updates too, though few have such renames |
| A row for each bucket with the time of its last such rename | We had called this the likely fix. But one rename would block updates to all of the bucket's keys, and the row would need its own way through exports. A record's field goes wherever the record goes, and the put's `ifVersion` already guards it |

Patches had a smaller hole. A newer row of the same object could give attributes to a record that had none, and so undo a patch that had removed an ACL. That row is now unsettled.
A patch does not set `placed_ms`: a newer row of another object shows that the patched object is gone, and must still win.

A put that gives its own `modifiedMs` is believed, [except during a migration](../import-order.md).
