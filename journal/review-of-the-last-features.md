# A review of wide relays, routing's switch, totals and uploads

This review is model-labelled, by a reader that wrote none of the code. It was short, and is a reading except where it names a run. It found no lost data, stale read or wrongly freed blob.

## Found: a voter could end up with twice its children

A paced child holds half a place at a voter, but a listener that moved up displaced one child whatever its own cost. The default width is 4 on one core, where listeners are paced, and 6 elsewhere.
So with no flag set, larger listeners replaced a voter's paced children one for one. In the model, four followers with `maxChildren` 2 ended with 16 unpaced children and not 8.

A voter that is over its limit after a displacement now displaces a second child, if that one yields too. `ScaleStudyTest.anUnpacedListenerThatMovesUpTakesTheRoomOfTwoPacedOnes` failed before.
The first fix compared whole places, which rounds a half away, and left 12. A voter can still be one child over, if its last paced child has no second beside it.

## Read, and left

- **Claims can go in a circle beside 0.3.0.** Its listeners state no width, so only sizes count for and against them. A wide listener may displace a narrow one, that one a much smaller subtree of 0.3.0, and that one a much smaller wide listener.
  It lasts only while the sizes stay so, and a wide listener near the top soon gains children. A displaced child is fed until it has moved. Ranking an unstated width lowest would end it, but would hang 0.3.0's subtrees from leaves during an upgrade. It was not reproduced.
- A listener that does not serve yet can still win a place by width, if it was moving for a vacancy that has gone.
- A 0.3.0 child is always its parent's weakest, so no sibling of it is displaced by width until it is upgraded.

## What held

| Change | Why |
|---|---|
| Wide listeners | Among nodes of 0.4.0 each displacement raises the claim on that place, so they end. Ranks and paths, which prevent loops, did not change |
| `Follow.width` and `NodeInfo.narrowest_child` | 0.3.0 uses neither number, and refuses unknown fields only in clients' requests. No mixed cluster was run for this review |
| `RoutingGain` | It only chooses which listener is asked. Its inputs do not depend on its verdict |
| A tenant's delete | The node that checks the credential replaces the caller's patterns, and the leader keeps a node's. Owners and quotas need level 3, so no node of 0.3.0 can forward one |
| Rarely logged totals | A note that outlives the horizon is followed by the mark of its row's logging, or is still owed. The horizon waits for inherited totals. A row is logged even if its value is unchanged, which matters when old and new notes cancel. A checkpoint numbers its notes by other steps, but brings a new `UnloggedTotals` |
| Uploads | Counts follow the rows that change. Two removals of one upload, as after a partial completion, a rename and a delete, each see the other's deletes. Every bucket that gains an object of parts is marked first. A batch's keys are distinct, so no set of parts is made and dropped in one write |

## Changed tests

| Test | Verdict |
|---|---|
| `ReadAllowanceTest` | It follows a changed rule, and **promises less**: commits of 50 to 250 ms are no longer protected from reads. That is [a stated choice](review-of-the-read-path.md#could-the-voters-have-borne-the-reads), whose gain was not shown. The bounds on the rate are as they were, and 202 ms unpaced and 300 ms paced bracket the margin. The 30 s are 100 of its periods, where 10 s were 100 before. So it no longer shows that a slower disk is accepted within 10 s |
| `RangeRoutingTest` and `ZoneRoutingTest` | Sound. The fixtures gain a memory share at which routing pays, no assertion changed, and a new case turns routing off and on |
| Imports with `--blobs-kept` | Sound. The refusals still ask for their own message, and a new case checks the refusal without the flag for an object, for parts and for a new bucket |
