# A copy claimed its source's lock

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** model-run testing of the S3 port as a store's users would use it
- **Cases:** growth-cases/copy-claims-its-sources-lock

## How it showed

The HEAD of a copy gave its source's lock, version id and replication state, though nothing had locked the copy.

## Cause

A store records such headers in user metadata, and a copy kept all of that.

## Fix

`CopyChange` leaves out the entries that describe one object, and `:headers`, since the copy's own state is not recorded. The leader does it, so every interface is covered.
The encryption's entries stay, since the copy shares those bytes. A copy onto itself keeps everything, or a change of class would erase a lock.

## Tests

`CopiedHeadersTest`.
