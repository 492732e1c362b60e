# A listener with data waited below empty ones

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** a model-run reading of the journal and the manual's caveats
- **Cases:** late-listener-waits-below-an-outrun-one

## How it showed

If every place in the tree is below an empty listener, a late listener that has data refuses reads until one has filled. This was read from the code, and then shown in the simulator.

## Cause

An empty listener's log starts too late to feed it. Nor may it take that one's word that it is behind, since an empty listener names no history (`HistoryFence`). The voters were full, and refused it before they looked at its log.

## Fix

A full voter whose every place below is at a listener that needs a checkpoint takes such a listener as an extra child, once two rounds of its search have failed. It feeds it, or tells it that it is behind, and asks it to move at once.
The child keeps the voter until another parent accepts it. Telling it only to copy a checkpoint would cost an hour where a few entries are missing.
The first fix counted only empty listeners. Independent model-run testing showed the same wait below an outrun one, whose log has also started afresh.

## Tests

`LateListenerTest`.

## Cost

For that time a voter has more children, within the same limit as when a large subtree displaces a small one: twice `maxChildren`.
