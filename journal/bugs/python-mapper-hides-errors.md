# Python's mapper took an error for a missing key

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** the project's own notes
- **Cases:** none

## How it showed

When a request failed, `getitems` with `on_error="omit"` left out a key that existed, `clear` returned with the keys still there, and `del` raised `KeyError`, which `pop` then ignored.

## Cause

fsspec's `FSMap` catches every error in these methods.

## Fix

A mapper of our file system is of a subclass, which takes only "not found" for an absence.

The first fix returned it from the file system's `get_mapper`. But `fsspec.get_mapper(url)` builds an `FSMap` itself, and fsspec has no hook there. So the package now gives `FSMap` a `__new__`, which picks the subclass for our file system alone. That covers pickles too.
Replacing the three methods in `FSMap` would have changed every other file system in the process. Replacing the function would have missed programs that imported it first.

A URL that chains another file system in front, such as `simplecache::s3://`, is that file system's mapper, and keeps fsspec's ways.

## Tests

In `python/tests/test_failures.py`: `test_a_mapper_raises_the_error_of_a_removal`, `test_the_mapper_of_a_url_raises_it_too`, `test_the_mappers_of_other_file_systems_are_left_alone`, and "mapper that omits" in `test_a_failed_request_changes_no_answer`.

## Cost

Importing the package changes one attribute of a class of fsspec.
