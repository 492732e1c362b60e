# A listener with data waits below empty ones

- **Kind:** crash or hang
- **State:** open
- **Found by:** a model-run reading of the journal and the manual's caveats
- **Cases:** none

## How it showed

If every place in the tree is below an empty listener, a late listener that has data refuses reads until one has filled. This was read from the code.

## Cause

It learns only from its parent whether its history is the cluster's (`HistoryFence`).

## Fix

None has been tried. Let it ask a voter.

## Tests

None yet.
