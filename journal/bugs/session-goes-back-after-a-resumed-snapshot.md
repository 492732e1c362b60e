# A session goes back after it has read a resumed snapshot

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of recorded histories
- **Cases:** testing/cases/records/session-goes-back-after-a-resumed-snapshot

## How it showed

A session took up a snapshot with `resumeSnapshot`, and listed a key at index 9. Its next bounded-stale stat, at a listener that lagged, answered at index 8 that the key was missing.

## Cause

A `Snapshot` reads in a session of its own. Opening one raises the opener's index, but `Snapshot.parse` and the later pages leave the resuming session where it was.

## Fix

**Each page of a snapshot counts as seen by the session that opened or resumed it.** `Scope.onPinnedReply` raises that session by the node's reply, with its era, unless the session is of another history. A token alone raises nothing, since nobody has vouched for it.

## Test

`SnapshotTest.aPageOfAResumedSnapshotCountsAsSeenButItsTokenDoesNot`
