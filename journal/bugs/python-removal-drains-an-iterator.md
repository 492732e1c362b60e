# Python's removal calls an iterator's files missing

- **Kind:** wrong answer
- **State:** fixed, before any release had it
- **Found by:** a model-run review of the Python package
- **Cases:** none

## How it showed

`rm` of a generator raised `FileNotFoundError`, and removed nothing. s3fs removes its files.

## Cause

`rm` read the paths to look for a wildcard, and then gave s3fs the spent iterator.

## The fix

It makes a list of them first.

## The test

`test_a_removal_takes_an_iterator` in `python/tests/test_removals.py`.

## The cost

None.
