# Python's mapper took an error for a missing key

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** the project's own notes
- **Cases:** none

## How it showed

When a request failed, `getitems` with `on_error="omit"` left out a key that existed, `clear` returned with the keys still there, and `del` raised `KeyError`, which `pop` then ignored.

## Cause

fsspec's `FSMap` catches every error in these methods.

## Fix

The file system's `get_mapper` returns a subclass, which takes only "not found" for an absence. It stays that class when it is pickled.

## Tests

`test_a_mapper_raises_the_error_of_a_removal`, and "mapper that omits" in `test_a_failed_request_changes_no_answer`, in `python/tests/test_failures.py`.

## Cost

None.

## What remains

The function `fsspec.get_mapper(url)` builds an `FSMap` itself, without asking the file system. Only a patch of fsspec's own class could reach it, and that would change every other file system in the process. `test_the_mapper_of_a_url_raises_it_too` is expected to fail.
