# One reader's cursor made a node stream a lost branch to all

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the fix for kept logs
- **Cases:** testing/cases/stream/one-cursor-unlocks-a-lost-branch

## How it showed

A voter of 0.4.0 gave a reader part of [a lost branch](kept-log-gives-a-lost-branch.md), and was upgraded. The reader asked again, and got the rest.
From then on a second reader, whose sound cursor lay before the fork, also got a lost delete that freed a live blob. If the first did not ask, the second got nothing.

## Cause

The first cursor had the lost branch's hash and the present log's era. `Stretch` took that era for the whole of a file of 0.4.0, and compared it with the cluster's only at the end. `DetachedProof` remembers what a cursor has told.

## Fix

An era proves nothing if the cluster's log is known to begin it at another index than the stretch does.
The first attempt only compared the eras at the first index. The test showed that an election in the lost branch passed it.

Where the fork is trimmed, the node's present membership may have been logged before the stretch. `Stretch.under` then works out the era from that and the stretch's own term, and believes no cursor that differs.

Forgetting what cursors tell was rejected. A Java session sends its newest era, so only its first request has the cursor's.

## Tests

`DetachedProofTest.aCursorWithALostHashAndThePresentEraProvesNothingAcrossTheFork` and `norOnceTheForkIsTrimmed`.

## Cost

Two more look-ups in memory for each era of a kept stretch.

## What remains

Nothing. [A kept segment now proves itself](../kept-segments-prove-themselves.md), which replaced the fix and tests above. No cursor reaches the proof any more.
