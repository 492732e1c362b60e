# Python's move of two lists skipped a folder, and said nothing

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** a model-run review of the Python package
- **Cases:** none

## How it showed

`mv([folder], [target], recursive=True)` returned normally, and moved nothing. s3fs raises an error.

## Cause

fsspec expands neither path when both are lists. The package then left out each source that was no file, as it must for the folders of an expanded tree.

## Fix

Before it copies anything, such a move raises `IsADirectoryError` if a folder in its list holds a file that the list does not name.

## Tests

`test_a_move_of_two_lists_refuses_a_folder` in `python/tests/test_removals.py`.

## Cost

One listing for each folder in the list.
