# An adopted log's first entries are asked for only once

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of billing and Ledgerview
- **Cases:** clients7/adopt-stores-no-gap

## How it showed

After `adopt`, the one node that still had the restored log's start was down while the mirror started. It returned with every entry, and the periods stayed incomplete.

## Cause

A gap was stored as the meter before it, and an adopted log has no totals from before its first entry. So none was stored.

## Fix

The meter is stored as it stands where measuring resumed, as a backward gap. `GapFiller` asks for the entry at that index. If that turns up, it works the totals back as far as it can,
and splits the gap into an ordinary one from there and a backward one before it. The periods up to the log's first entry stay incomplete, but get its time and indexes.

`Rewind` also finds the entries that an archive holds before its first base, or while that is unfinished.

## Tests

`GapsTest.soItIsIfThoseEntriesTurnUpLater`: from a node, in two steps, and from an archive without a base.

## Cost

A mirror cannot tell a restored log's start from a trimmed one. So an `adopt` usually leaves one gap for good, which costs every node a small request a minute.
A gap's record has one more number, within format 3.
