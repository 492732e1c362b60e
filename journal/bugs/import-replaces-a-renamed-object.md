# `import` replaces an object that a rename brought with an older time

**Open**, and new in 0.4.0. `MigrationTest.norDoesItOutsideAMigration` shows it.

An inventory lists a key with a time. Afterwards a rename with `keepModified` puts an older object at that key. The row is now provably newer by the two times, which is all that
the import has, so it replaces the object and exits with 0. A put that gives its own `modifiedMs` has always had the same effect.

During a migration, such a rename leaves a tombstone on its target, and the row is superseded. Other buckets keep no tombstones.

| Possible fix | Cost |
|---|---|
| Replace no stored object in a bucket with untracked deletes | Every such bucket needs a migration for updates too, though few have such renames |
| A row for each bucket with the time of its last such rename. Rows from before that time replace nothing | A row that renames write, a field in `Tombstones`, and its place in backups. This is the likely fix |
