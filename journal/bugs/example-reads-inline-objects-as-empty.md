# The example store read an inline object as empty

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the write path

## How it showed

`ObjectStore.get` returned no bytes, and no error, for an object with an inline body of 11.

## Cause

It read only locations, and never compared what it had with the record's size.

## Fix

It reads the body too, and fails unless the data has the record's size.

## Cost

None.

## Tests

`ObjectStoreMishapsTest.anObjectIsReadWholeOrNotAtAll`.
