# Python's file system takes failures for absences

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the clients, and reading s3fs
- **Cases:** `clients/outage-makes-isfile-false` and `clients/outage-empties-a-glob`

## How it showed

With the proxy down, `exists` of a bucket said `False`. [An earlier fix](glob-of-s3fs-hides-a-failed-listing.md) had covered only walks and `isfile`, and still took a 403, such as an expired token, for an absence.

## Cause

s3fs drops errors in its probes of a bucket, in `ls` of a file, in `cat(on_error="omit")` and among the keys of a batch delete. fsspec returns `None` for a request that a closed pool cancels.

## The fix

`StrictFileSystem` replaces each of those, so that only "not found" is an absence.

## The test

`test_failures.py` fails each request of 30 calls in turn, in four ways, once and for good. It runs with and without the cache and listeners.

## The cost

A walk over a folder that the key may not list now raises `PermissionError`, where s3fs leaves it out.
