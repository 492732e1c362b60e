# An S3 SDK's hidden retry is a new write

- **Kind:** other
- **State:** open
- **Found by:** a model-run reading of the journal and the manual's caveats
- **Cases:** none

## How it showed

After a 504, a conditional put can get 412 from its own first attempt.

## Cause

An HTTP caller has no write session.

## Fix

None has been tried. Take the SDK's invocation id as a write id. The retry may reach another node, so the leader would have to keep those ids.

## Tests

None yet.
