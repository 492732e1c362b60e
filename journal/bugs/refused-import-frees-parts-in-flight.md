# A refused put in steps announced live blobs as free

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the Java client

## How it showed

A quota refused one part of a very large imported object, while smaller parts behind it were in flight. In 4 to 7 of 100 such puts, their blobs came up in `frees` after `migration finish`. The row's store still needed them.

## Cause

[The earlier fix](import-leaves-its-upload-behind.md) left it to the client: it read the upload's parts, emptied them, and aborted. The abort announced any part that arrived after that read.
By reading, a second import of the same row, or one beside `migration finish`, could do the same. So could anybody who aborted the upload of a killed import, such as a sweep of stale uploads.

## Fix

The leader now decides. It knows an import's upload by its content type, and flags the removal of its parts, which then drops their counts and announces nothing. That holds whoever aborts, and whenever the parts arrived.

The flag is a bit among the removal's kept numbers that no part can have. Earlier releases carry it along, so it needs no format level. A leader of such a release does not heed it. For its sake the client still empties the parts, and now first waits for all that are in flight. If one's outcome is unknown, it leaves the upload open.

| Rejected | Why |
|---|---|
| Only wait in the client | It does nothing about a second import, or about `upload abort` |
| Refuse the abort while a part has a location | A sweep could never end the upload, and each abort would read 10,000 rows |
| Delete the parts in the abort | Up to 10 MB in one entry |

## Cost

Each step of such a removal logs 1,251 more bytes, twice. A caller that gives its own upload this content type leaks the blobs when it aborts.

## Tests

`DeferredFreesTest.anAbortOfAnImportsUploadFreesNoBlobAndKeepsNoCount` and `SteppedPutTest`.
