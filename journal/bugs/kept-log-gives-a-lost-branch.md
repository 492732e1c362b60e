# A kept log streams a lost branch as the cluster's changes

- **Kind:** wrong answer
- **State:** open
- **Found by:** independent model-run testing of the change stream
- **Cases:** testing/cases/stream/kept-log-gives-a-lost-branch

## How it showed

All voters went back to old disks, which undid the delete of a counted object. A listener that had seen the delete then started with one flipped bit in its log, copied a checkpoint, and served.
To a cursor from before the fork, over JSON and in `watch`, it gave the lost delete, whose `frees` named the live object's blob. The stream then ended with `CursorCompacted`, and never with `WrongCluster`.

That breaks the promises that the stream gives an exact copy, that a listener which saw lost entries serves nothing, and that no live blob is reported as free. Release 0.4.0 gives no change here. Without the flipped bit, the listener refuses all reads.

With `--voter`, the lost branch's leader returns on its own disk instead. It gave the same delete, also under 0.4.0. Under this release it gave three puts too that had never committed on either branch.

## Cause

`ChangeFeed.sendCold` checks a detached entry only against the cursor's hash, which both branches share before the fork. `ChangePageBuilder` then puts the new branch's era in the next cursor, so that cursor passes too.

`LastCopyGuard` judges a listener by its store and its log. The store was last flushed before the fork, and `LogSalvage` has moved the log to the cold log, which the guard does not see.

Both branches can have the same term. `HashChain.committedBefore` then takes a voter's whole log for committed.

## What remains

No fix was tried. A detached segment could record the era of its last known entry, and be served only if the node's lineage has the same era at that index.
[Billing](lost-branch-fills-a-gap.md) may still want a lost branch, and says so with `include_detached`.
