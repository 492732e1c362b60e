# `import` ignores most of a stored version's fields

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of imports
- **Cases:** operator/import-ignores-other-attributes-of-a-version

## How it showed

A later export gave a version a private ACL. The import called it stored, and the record stayed public.

## Cause

Only the location, the class and the number of parts were compared.

## Fix

`SameObject` compares every field that the row has, and all fields of an export's row. A difference from the cluster's own export is a later patch, and passes.

## Tests

`VersionTransferTest.aRowThatGivesAVersionAnotherFieldIsReported`.

## Cost

The parts of each multipart version are read again.
