# `compare` passes a stale imported key, and another body

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the inputs of imports
- **Cases:** none; see the tests

## How it showed

An old list without times was imported after an inventory began, and added a key that the store no longer had. `compare` called it changed, and exited with 0. A row with another body was called the same.

## Cause

`Mismatch` took the import's own time for that of a write to the store, and never looked at bodies.

## Fix

A record that is marked as having the import's time excuses no unlisted key. If the log is too short to show a rename, it is undecided. Bodies are compared, and so is the absence of parts in an export.

## Tests

`CompareTest.theTimeOfAnImportExcusesNoUnlistedKey` and `aBodyIsCompared`.

## Cost

None.

## A mistake in the first fix

It also compared bodies with the log's records, which the change stream gives without them. So an object with a body that was deleted or replaced after the inventory counted as different.
Independent model-run testing found that before its release. A later write now explains a row by its other fields, and `CompareTest.aBodyIsCompared` shows it.
