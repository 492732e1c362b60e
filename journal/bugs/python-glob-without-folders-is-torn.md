# A Python glob without folders is torn

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the clients
- **Cases:** `clients/glob-without-folders-is-torn`

## How it showed

While an object was renamed between two folders, `glob(withdirs=False)` gave it twice or not at all.

## Cause

Any option that our glob did not know went to fsspec's walk, which lists each folder at its own moment.

## The fix

The package now walks the levels itself, in one snapshot. That also serves `maxdepth`, and globs with the cache on.

## The test

`test_a_tree_is_read_at_one_moment`.

## The cost

A walk of several folders opens a snapshot, which takes three more requests.
