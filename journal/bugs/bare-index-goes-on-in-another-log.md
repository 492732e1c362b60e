# A reader with a bare index goes on in another log

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** a model-labelled review of histories
- **Cases:** known/bare-index-goes-on-in-restored-log

## How it showed

After all voters went back to old disks, a JSON reader with `afterIndex` got the other log's changes.

## Cause

An index does not say which log it is of.

## Fix

A reader at index 25 of the old log and one at 25 of the new send the same request, so no node can tell them apart. A bare index above 0 is therefore refused unless the caller vouches for it:
with `trustIndex` in JSON, or `--trust-index` for `watch`. In Java that is making a `Cursor` from an index, and `AsyncSession.readChanges` now takes a cursor too.

`watch` itself gave out a bare position, in its first line. It now reads a page first, which has the hash.

Starting a restored log's indexes far above the old ones would not help: voters that went back to old disks do not know that they did.

## Tests

`SavedPositionsTest`. In the simulation's `TwoHistoriesTest`, `aSessionOfTheLogThatTheVotersLeftIsToldSo` and `soIsAStreamThatStartsFromItsToken` are expected to fail.

## Cost

Programs that send `afterIndex`, run `watch --after INDEX` or call `readChanges` with an index must change.

## What remains

Stored tokens keep working, and two kinds have no hash: those of 0.1.0, and a session's. A stream that starts from one is not told that all voters went back to old disks,
once the new log has passed its index. From its first page on it has the hash. Nor is a session told, or a caller that sends `minIndex`.

For a token that is stored already, no fix exists: its request is the same from either log. A new session could be told if every reply named the era of its index, and every request
sent it back. That changes the protocol and the token, and was not built.
