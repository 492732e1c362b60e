# A bulk job put the listeners out of service

Narrowed in 0.7.0. Found by independent model-run testing of the limits.

**How it showed.** One job added about 40,000 random keys a second. The smallest listener fell 4 s behind, left service for 5 to 7 of 60 s, and 6 to 7% of the reads failed.

**Cause.** The leader's pace for bulk writes took no account of the listeners. All get the same log, so equal ones fall behind together.

**Fix.** Each listener reports how far it is behind, and [bulk writes slow down](../write-admission.md#the-listeners) while most are, as far as 10,000 keys a second. Ordinary writes never wait for a listener.

**Result.** On a shared machine the job got 32,000 keys a second, and the listener stayed in service, in both of two runs. In the first, no read failed.

**Cost.** A job runs at what the listeners bear. `NodeInfo` has one more field, which listeners of 0.6.0 leave out, so they count as keeping up.

**What remains.** In the second run, with later changes to reads and on a busier machine, the listener was up to 0.8 s behind, and the client shed 3% of the reads. That was not traced.

A new leader starts at the full pace, and reports take a quarter of a second to a second for each hop. So the first seconds of its first job can still put slow listeners far behind.

**Tests.** `BulkPaceTest.aJobSettlesNearWhatTheListenersCanApply`, `FleetLagTest`, and the simulator's `WriteOverloadTest.aSlowListenerSlowsBulkWritesAndNoOthers`.
