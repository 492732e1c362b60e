# A voter overwrote an operator's edit of `node.json`

- **Kind:** other
- **State:** narrowed
- **Found by:** `VoterChangesTest`, and independent model-run reading of the operator's tools
- **Cases:** none

## How it showed

A voter that was recording a change of voters put back a file that had just been moved away. It also turned a symbolic link into a file, and reset the mode.

## Cause

It read the file, synced a new one for some milliseconds, and renamed that over whatever had the name.

## Fix

`WholeFile.edit` follows links, keeps the mode and owner, and reads the file again after the sync. If it has changed, the edit starts over.

## Tests

`WholeFileTest`, and `NodeConfigTest.recordingVotersKeepsALinkAndTheModeOfItsFile`.

## Cost

A link to a file in a read-only folder now counts as a read-only configuration.

## What remains

Editors take no lock, so a save in the microseconds between the second read and the rename is still lost.

So is one by an editor that opened the file for writing before the rename, and writes after it. `WholeFileTest.anEditKeepsASaveThatBeganBeforeItEnded` shows that, and is expected to fail.
