# Python's move deletes files that it did not copy

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the clients
- **Cases:** `clients/move-by-pattern-deletes-files-that-it-did-not-copy`

## How it showed

A job moved `incoming/*.csv` while a producer wrote there. In each run, 12 to 30 acknowledged files were deleted with no copy. `cat` and then `rm` of a pattern lost files in the same way.

## Cause

fsspec's `mv` is `copy` and then `rm`, and each expands the pattern. In s3fs the second expansion often comes from the cache, but our glob always asked a listener.
Reading s3fs showed three more ways to lose a file: one that is replaced after its copy, two sources with one target, and `rm`, which ignores `maxdepth`.

## The fix

`mv` expands its source once, refuses a move whose files would meet, copies, and then deletes each source with `If-Match`. A store that answers 501 to that gets a second look and a plain delete, which leaves a short gap.
`rm` keeps to `maxdepth`. With a pattern it spares what arrived since the job's listing, [as the design explains](../python-without-a-cache.md).

## The test

`python/tests/test_removals.py`.

## The cost

A move sends one more stat and its own delete for each file, where s3fs deleted a thousand at once. Our DeleteObjects takes no conditions.
