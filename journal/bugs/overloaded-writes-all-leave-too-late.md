# In an overload, every write left the client just too late

Fixed in 0.7.0. Found by independent model-run testing of the limits.

**How it showed.** A client with a timeout of 3 s offered twice the peak, and got 1% of the peak done. The leader worked at its full rate, for callers who had gone. Most failures had an unknown outcome.

**Cause.** The client sent every write that the connection would take, oldest first. Each then had less time left than the leader's queue took.

**Fix.** Each [lane of writes](../write-admission.md#the-client) has a window, and a write with too little time left is not sent. Once the oldest is such a write, the newest go first.

**Result.** On a shared machine, the same load got 6,071 batches a second done, of a peak of 5,746. Of 103,516 failures, 2 had an unknown outcome.

**Cost.** Writes that wait together lose their order once some of them must fail. None was promised. A write that is not sent fails only once most of its time has passed.

**Tests.** `OverloadTest.atThreeTimesTheLeadersPeakMostOfThatPeakIsStillWritten`, and the client's and the simulator's `WriteOverloadTest`.
