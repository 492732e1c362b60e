# An upgrade hides a kept log from the archiver

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of the fix for kept logs
- **Cases:** testing/cases/stream/upgrade-hides-a-kept-log

## How it showed

A listener of 0.4.0 copied a checkpoint, and kept the only log with 40 acknowledged puts. It was upgraded, and an archiver that was behind then recorded a gap. There was no election and no disk fault.
With the listener left on 0.4.0, the archive had no gap. A JSON cursor got all 40 puts either way.

## Cause

[The fix for lost branches](kept-log-gives-a-lost-branch.md#fix) brought it. A stretch that 0.4.0 kept names no membership, so unless it holds one, only the era of a cursor can prove it.
`SourceReader` sends no era for its cursor. By reading, the same holds for Ledgerview, for a Java session that has already seen a later index, and for every cursor below format level 3.

## What remains

No fix was tried. The node cannot tell such a file from a lost branch, so the followers would have to store and send the era of their position. That would not help a position that was stored without one.
Undoing the fix would bring back a wrong answer that frees live blobs.

Let archivers and mirrors catch up before the nodes are upgraded.
