# A small listener with four children never catches up

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** the model of a crowd

## How it showed

About 48 of 288 newcomers never served. After four minutes, most of the listeners below them stopped serving too.

## Cause

Following the writes and feeding four children took all of their half core. Their backlogs grew until they took no more entries, which starved their subtrees.

## Fix

A one-core listener that is busy, and has gained little on its backlog for two seconds, feeds two children until it has time to spare (`Width`).

## Tests

`WidthTest`. `FillStudyTest.soDoesACrowdOfHundreds` also fails, in a way that it does not expect, if a newcomer never serves.

## Cost

The tree is deeper while listeners are that busy: five levels for a thousand if all are, against three.
