# Python's removal takes new files that the job's glob did not cover

- **Kind:** lost data
- **State:** narrowed
- **Found by:** a model-run review of the Python package
- **Cases:** none

## How it showed

A job globbed `in/*/_SUCCESS`, read that partition, and removed `in/*/*`. A producer had written `in/2/data` in between. s3fs spared that file, and the package deleted it. A glob of `in/*.csv` and a removal of `in/*` lost a new `.json` file in the same way.

## Cause

For a glob, s3fs lists and caches whole folders. The package gets only the matches, so [its memory](../python-without-a-cache.md#removals) could not tell whether a file outside the pattern was new, and took it for old.

## Fix

After a node's glob, the package reads one page of the keys below the glob's first wildcard, unless it still remembers that tree. If the page is the whole tree, a removal goes by its names, and spares what s3fs would.
In a larger tree, a removal asks for the times of the files that the glob did not match, and spares those that are later than the glob's start. If no listener answers that, it removes nothing and says why.

| Option | Why not |
|---|---|
| List whole folders, as s3fs does | A table's glob would take 224 requests where it takes 11 |
| Refuse every wider removal | It would stop jobs that have no other writer |
| Compare versions with the glob's log index | A version is no log index, and a job's key is not shown versions |
| Times alone | They depend on two clocks, which a small tree need not |

## Tests

`test_a_removal_that_is_wider_than_the_glob_spares_what_came_later` and the three after it in `python/tests/test_removals.py`, in a small tree and in a large one.

## Cost

One more request for a glob of a tree that is not remembered, and memory for up to 1,000 more names. A wider removal in a large tree also stats its files in batches. Neither was timed.

## What remains

In a tree of over 1,000 keys, a newcomer is still removed if its time is before the glob's. That takes a writer that gives an earlier time, or a job whose clock is ahead of the leader's. A file is also removed there if the removal's pattern names its folder, and neither pattern matched an older file in that folder.
The large case of `test_a_wider_removal_spares_a_newcomer_with_an_earlier_time` is expected to fail. A fix needs a listing filter by log index, which nodes do not have.
