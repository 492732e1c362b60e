# `--trust-disk` on an old copy lost an acknowledged write

- **Kind:** lost data
- **State:** narrowed
- **Found by:** the project's own notes, and shown by independent model-run testing of the known bugs
- **Cases:** known/trust-disk-on-old-copy-loses-writes

## How it showed

Two voters of three acknowledged a write, and the site lost power. One did not return, and the other came back on a copy. With `--trust-disk`, as `status` advises, the write was gone.

## Cause

Nothing that outlived the power cut knew that the copy was old.

## Fix

A verified voter renews [its watermark](former-folders-pass-a-roll-call.md) every 5 s. A copy that lacks it is lost, and the flag is ignored for it.

## Tests

`OldFoldersTest.aCopyThatIsSomeSecondsOldCannotBeTrustedAfterAPowerCut`, and `aCopyFromTheLastMomentCannotBeTrustedEither`, which is expected to fail.
So is `ErasedLossTest.anEarlierVoterFileCannotBeTrustedEither`.

## Cost

That of the watermark.

## What remains

The case itself still shows, since its copy is under a second old. If the watermark is not newer than the copy, or was restored with it, both running voters have the same bytes as
after a power cut at the moment of the copy, when the flag is right. Syncing the watermark before every acknowledgement would only move that to a copy which includes it.
Asking listeners whether they are ahead was not built.

A part of a folder can be such a copy. If the voter file from before a discarded log is put back, nothing records that loss, and the flag is obeyed unless the new log lacks the watermark.
