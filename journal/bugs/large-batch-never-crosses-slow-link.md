# A client's large batch never crosses a slow link

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of the Java client
- **Cases:** large-batch-never-crosses-slow-link

## How it showed

A batch of 4 MiB needs 7 s at 5 Mbit/s. It ended as unknown after 40 s, and small puts failed meanwhile.

## Cause

The ping waits behind the frame, so the client closes a healthy link after 3 s.

## Fix

None has been tried. Have the node report bytes that are arriving, as voters do for each other.

## Tests

None yet. The cases are in `testing/cases/found`.
