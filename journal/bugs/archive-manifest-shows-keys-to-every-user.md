# An archive's manifest shows keys to every user

- **Kind:** security
- **State:** fixed
- **Found by:** independent model-run testing of archives
- **Cases:** archive/archive-manifest-shows-keys-to-every-user

## How it showed

While a base was copied, any local user could read 39 objects' keys from `manifest`.

## Cause

It holds the token of the base's pin, whose split points are keys, and the umask decided its mode.

## Fix

Each manifest is created with mode 600, like the bases and changes. The folder's mode is left alone, since its files' names hold only indexes.

## Cost

`archive --status` must now run as the archiver's user.

## Tests

`ArchiverTest.onlyTheOwnerCanReadItsRecords`.
