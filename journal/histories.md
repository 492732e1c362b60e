# Telling two histories of one cluster apart

## Problem

The cluster id comes from `init`, so creating or restoring the voters twice gives two logs under one id. At 85b6248 a
listener that kept its folder answered from the old log at index 141 while the leader stood at 6, and Ledgerview went on
across a second restore, showing 3,010 bytes where the truth was 210.

## Options

These were weighed on paper; only the chosen pair was built.

| Option | Finds | Misses |
|---|---|---|
| The log's hash at a position | Any fork, even voters that all went back to old disks. Needs nothing new in the log, so it works for 0.1.0's clusters | A position behind the log's base, which is just when a listener would copy a checkpoint over its data. Sessions, unless every reply carries a hash |
| A random id in the log | Any second creation or restore, at any distance, for the price of comparing two numbers | Forks after the id was drawn. It cannot be logged at format level 1 |
| The id folded into `clusterId` | As the last, and old programs that store `clusterId` would be covered unchanged | `clusterId` would change at `upgrade`, and differ from the one in `node.json` and in certificates |
| A list of every term's first hash | Any fork, at any distance | It grows without bound, and still cannot be logged at level 1 |

The first two cover each other's gaps, so cursors carry both. The id rides in `Membership`, beside the format level,
and so reaches every checkpoint with no new entry kind.

## Where it is checked

- **Between nodes, on every message**, in `HistoryFence`. The first plan was a field in `Follow`. But a listener can also be
  changed by a check's answer or by a checkpoint that is already on its way, and an old voter by Raft. One wrapper covers all.
  It latches nothing, so an operator who brings the real voters back loses nothing.
- **From clients, on every request.** The greeting would be cheaper, but an empty listener greets before it has a history. A
  client asks once, with an explicit 0, and other replies are not rebuilt. A node refuses for good only after a check has shown
  that it is current. Otherwise one leftover listener would tell good clients that they were wrong.
- **Writes too.** Up to 0.2.0, write session ids come from a counter, so a new history hands out the old ones again.

## Without an id

A replica with no id may be one that missed `upgrade`, or one of another cluster. `since_index` settles it: a membership
applied at or after that index would have held the id. It is 0 for a cluster that began at level 2, which no listener of
0.1.0 can belong to.

At level 1 three signs remain: a check that names less than was applied when it started, a serving parent's `DIVERGED`,
and a restart point with an earlier term. These must latch. Otherwise the new log in time passes the listener and is
compacted, and then the listener looks merely late and gives up its data. A latched listener also stops feeding, or it
would fill an empty one with the old history. [A listener also stores that it has latched](bugs/listener-overwrites-last-copy.md).

Reading the parent's side showed one more hole: it offered a checkpoint before it compared hashes.

## Wrong guesses

- A level-2 listener beside level-1 voters served nothing, but did not say why, since those voters have no id to name.
  `TwoHistoriesTest` showed it. Their empty reply now counts as the same news.
- A false alarm would take a healthy listener out until a restart. With both the latch and the fence made to throw,
  1,500 random seeds passed, a tenth of which start at level 1.

## Positions inside an entry

`watch` prints one change a line, and gave each the cursor behind its whole entry. Giving the cursor before the entry
would be safe but would repeat lines. The token now adds `+N` for the changes already shown. Java and JSON accept it and give
the entry again whole, since refusing would break programs that pass a watch's cursor to them.
