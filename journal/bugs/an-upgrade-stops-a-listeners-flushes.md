# Raising the format level could stop a listener's flushes

**Found by** independent model-run testing of the listener's store, by reading the new planner. No release had it.

**How it showed.** Only in a unit test: a full write buffer was never flushed, so the writer would have waited for ever.

**Cause.** `JobPlanner` remembers when it last found no flush, and no merge, to begin. It left the format level out of that. If the level rose between the two plans, the flush went on waiting for a merge that was no longer due.

**Fix.** The level is part of what it remembers.

**Test.** `WorkersTest.noFlushWaitsForAMergeThatAnUpgradeHasCalledOff`.

**Cost.** None.
