# Python's removal takes new files that the job's glob did not cover

- **Kind:** lost data
- **State:** fixed
- **Found by:** a model-run review of the Python package
- **Cases:** none

## How it showed

A job globbed `in/*/_SUCCESS`, read that partition, and removed `in/*/*`. A producer had written `in/2/data` in between. s3fs spared that file, and the package deleted it. A glob of `in/*.csv` and a removal of `in/*` lost a new `.json` file in the same way.

## Cause

For a glob, s3fs lists and caches whole folders. The package gets only the matches, so [its memory](../python-without-a-cache.md#removals) could not tell whether a file outside the pattern was new, and took it for old.

## Fix

After a node's glob, the package reads one page of the keys below the glob's first wildcard, unless it still remembers that tree. If the page is the whole tree, a removal goes by its names, and spares what s3fs would.
In a larger tree, a removal asks for the times of the files that the glob did not match, and spares those that are later than the glob's start. An earlier time proves nothing, since a writer may give any time and the job's clock may be ahead. The first fix believed it, and still lost such a file.
So if the job has neither listed nor read that file, or if no listener gives the times, the removal takes nothing and says why.

| Option | Why not |
|---|---|
| List whole folders, as s3fs does | A table's glob would take 224 requests where it takes 11 |
| Refuse every wider removal | It would stop jobs in small trees, and those that have seen all that they remove |
| Compare versions with the glob's log index | A version is no log index, and a job's key is not shown versions |
| A listing filter by log index | Exact, but nodes have none |
| Times alone | They depend on two clocks, which a small tree need not |

## Tests

`test_a_removal_that_is_wider_than_the_glob_spares_what_came_later` and the five after it in `python/tests/test_removals.py`, in a small tree and in a large one.

## Cost

One more request for a glob of a tree that is not remembered, and memory for up to 1,000 more names. A wider removal in a large tree also stats its files in batches. Neither was timed.
In a large tree, a job that removes old files which it never saw is now refused, even with no other writer. It can call `invalidate_cache()`, or remove the folder without a pattern. The tests' large cases read those files first for that reason.

The same holds for a new file in a folder where the glob matched nothing, since only a small tree shows whether that folder is new too. The second fix still removed such a file, as independent model-run testing found.
