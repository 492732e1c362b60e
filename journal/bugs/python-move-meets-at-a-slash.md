# Python's move lets files meet at a name that ends with a slash

- **Kind:** lost data
- **State:** fixed
- **Found by:** a model-run review of the Python package
- **Cases:** none

## How it showed

`mv(["b/x", "b/y"], ["b/to/", "b/to/"])` left one key, `to/`, with the bytes of one file. Both sources were deleted. s3fs does the same.

## Cause

The check for files that meet took every such target for a folder's marker.

## The fix

It leaves out only the moves of a marker to a marker.

## The test

`test_a_move_in_which_files_would_meet_is_refused` in `python/tests/test_removals.py`.

## The cost

None.
