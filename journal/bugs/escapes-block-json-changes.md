# JSON's escapes made an entry too long for the change stream

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of writes
- **Cases:** writes/one-batch-blocks-json-changes-on-small-nodes

## How it showed

One batch renamed 1,000 keys of control characters in a versioned bucket. Every node with a heap of 256 MiB then answered 503 to a JSON reader at that entry, for good.

## Cause

A page has at least one whole entry, and was built whole. A write's weight counts a key's bytes, but JSON takes six for a control character, and a versioned rename names a key five times.

## Fix

A page whose JSON is longer than a fifth of the budget for replies is sent in pieces (`JsonPieces`, `PiecedBody`). Each is made once the socket has taken the last. The budget pays for the native page and one piece.
The page is first written only to count its bytes, so the response has a `Content-Length` like any other.

## Tests

`HttpBudgetTest.anEntryWhoseEscapesOutgrowTheBudgetIsSentInPieces` and `Http2LongPageTest`.

## Cost

Such a page is translated twice. Every page of changes allocates two small objects more for each change.

## Not chosen

- A cursor within an entry. Readers rely on whole entries, and one that resumes from `lastIndex` would skip changes or never get on.
- Weighing a write by its JSON. That would refuse batches that are served now, and do nothing for entries that are logged.
