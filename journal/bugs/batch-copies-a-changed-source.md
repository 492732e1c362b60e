# A batch that swapped two keys by copies lost one of them

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the clients

## How it showed

A batch copied blue to green, and green to blue. It got 200, both keys held blue, and green's blob was in `frees`.

## Cause

A batch promises distinct keys, so that the order of its operations means nothing. The check counted a rename's source, and not a copy's.

## Fix

`WriteRules` refuses a copy whose source an earlier operation changes. Every copy that is accepted thus reads its source as it was before the batch.
A copy followed by a delete of its source, many copies of one source, and a check of the source all still work.

Reading every source before the batch would make the swap work, but would silently change what a put followed by a copy of it stores.

## Cost

Such a put and copy now need two puts, or two writes.

## Tests

`BlobMovesTest.aCopyComesBeforeAnyChangeToItsSource`.
