# A kept log streams a lost branch as the cluster's changes

- **Kind:** wrong answer
- **State:** narrowed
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

## Fix

The rule: a node serves a kept entry only if it is proved to be in the cluster's present log, and keeps every sound entry that it can prove.

Four places used to decide what was committed, at the moment of keeping, when the node knows least. Now a reset or a salvage keeps all that is sound, and `Stretch` decides when a reader asks.

It works out the entry's own era, from its term and the membership before it, and compares that with the cluster's era at the index. One process wrote all of an era but its barrier, so a match proves the entry and all before it.
Each segment's first record now names the membership in force, so a segment can be proved alone, after its neighbours and the store are gone.

Segments of 0.4.0, and those spooled before a checkpoint arrives, name none. They are proved through their neighbours in the hash chain, or by the era of a cursor that they follow.
An era alone proves only its own term. But if the node's present membership was logged before the stretch, and gives that era, it proves the later terms too. `DetachedProofTest.andSoAreThoseAfterAnElection` shows that.

These were rejected:

- Refusing an entry that contradicts the eras, which [billing's fix](lost-branch-fills-a-gap.md) did. It passes a branch whose fork has been trimmed, or lies before the cursor.
- An era in the kept file's name. A salvage, or a node that has lost its store, does not know it.
- Taking a barrier's era as proof. Two branches can elect a leader for one term, under one membership, at one index.

## Tests

`DetachedProofTest.throughForksElectionsResetsAndDamage` is a seeded model on real files, which checks both halves of the rule. `aLostBranchIsNotGivenThoughItsForkIsTrimmedAndBothHaveTheSameTerm` is this bug.
The model's first form expected spooled entries to need no cursor's era, and two thirds of its seeds showed that they can.

An independent model-run review judged the tests that changed, and found one loss of cover:

- The test of `committedBefore` asserted the rule that was this bug. The model's writes that never commit replace it.
- The test of `contradicts` skipped two elections in a row, and the model does not. But the model sends only sound cursors, and so missed [a case that `contradicts` had refused](one-cursor-unlocks-a-lost-branch.md).
- `ColdLogTest` and `ReplicaStorageTest` now assert that an uncommitted entry is not given, where they asserted that it was not held. That is as strict for readers. The two tests of the commit note check the note itself, since keeping no longer uses it.

## Cost

A segment is a few hundred bytes longer, and the log begins one more after an install or an upgrade. A detached file is read through once, for its first reader.
After a rollback, 0.4.0 neither serves nor deletes the files that this release has detached.

## What remains

[A kept segment now proves itself](../kept-segments-prove-themselves.md): cursors have no part in the proof, and a parent names the membership before the first entry that a child spools. `DetachedProofTest.theSpoolOfACopyThatNeverFinishedIsGivenThoughAVoterHasRebootedSince` shows that.

- Only an earlier release leaves a file that cannot be proved: a log that 0.4.0 kept, a spool of 0.5.0, or a spool whose parent ran 0.5.0 or still had that part of its log from 0.4.0. It is withheld if the node dropped it before reaching any state, and no hash chain leads from it to a membership. Nothing in it tells it from a lost branch of the same term.
- Entries whose eras were forgotten below format level 3 cannot be proved.
- Voters that were cloned with their memory share an era on both branches.
- `LastCopyGuard` still does not see a salvaged log, so such a listener rejoins. Its lost branch stays in `damaged/log`.
