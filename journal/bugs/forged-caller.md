# One request's `caller` made an entry that killed its readers

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of writes
- **Cases:** writes/forged-caller-kills-change-readers

## How it showed

On a cluster without credentials, a batch of 1,000 puts with 3 MB in `caller` was acknowledged. Every node that was asked for that entry's
changes exited with `OutOfMemoryError`.

## Cause

Nothing bounded the field, and the change stream repeats it in each change.

## Fix

`Validation` bounds `caller`, `sender`, `caller_key_id` and `caller_secret` to 128 bytes. A credential's name has at most 64. For entries
that are already logged, `Changes` cuts the name to 128 bytes.

## Tests

`ValidationTest.whatNamesTheWriterIsBoundedSinceTheLogRepeatsIt`, `ChangeFeedTest.anOverlongAuthorInAnOldEntryIsCut`.

## Cost

Four length checks for each write.
