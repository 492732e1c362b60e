# Python's removal takes new files that the job's glob did not cover

- **Kind:** lost data
- **State:** open
- **Found by:** a model-run review of the Python package
- **Cases:** none

## How it showed

A job globbed `in/*/_SUCCESS`, read that partition, and removed `in/*/*`. A producer had written `in/2/data` in between. s3fs spared that file, and the package deleted it. A glob of `in/*.csv` and a removal of `in/*` lost a new `.json` file in the same way.

## Cause

For a glob, s3fs lists and caches whole folders. The package gets only the matches, so [its memory](../python-without-a-cache.md#removals) cannot tell whether a file outside the pattern is new, and takes it for old.

## Why it is not fixed

No fix has been built. Listing whole folders would cost every glob its speed, and refusing every wider removal would stop jobs that have no other writer.
What is left to try is to remember the glob's log index, and spare the files with a later version. Where the store answered either listing, such a removal would have to be refused.

## Tests

`test_a_removal_that_is_wider_than_the_glob_spares_what_came_later` in `python/tests/test_removals.py` is expected to fail.
