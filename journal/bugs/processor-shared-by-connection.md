# One credential with many connections takes the processor

- **Kind:** security
- **State:** open
- **Found by:** a model-run reading of the journal and the manual's caveats
- **Cases:** none

## How it showed

One caller with costly frames once shut out all new clients for 20 s. That frame was mended, and the kind was not.

## Cause

`FairShare` and the event loops take connections in turn, so a credential's share grows with its connections.

## Fix

None has been tried. Share by credential, and bound the work of one connection in each turn of a loop.

## Tests

None yet.
