# Python's move truncates a large file that has grown

- **Kind:** lost data
- **State:** fixed
- **Found by:** a model-run review of the Python package
- **Cases:** none

## How it showed

With the listings cache on, a job listed a file of 151 MiB, and a producer replaced it with 160 MiB. The job then moved it. The target got the first 151 MiB, and the source was deleted. s3fs does the same.

## Cause

Above 150 MiB, s3fs copies in ranges, up to the size in its cache. The move checked only that the source had not changed since the move began.

## The fix

The move drops the source's folder from the cache before the copy.

## The test

`test_a_move_copies_all_of_a_file_that_outgrew_its_cached_size` in `python/tests/test_removals.py`.

## The cost

With the cache on, one more stat for each file.
