# A flood of small batches unseated one leader after another

Fixed in 0.7.0. Found by independent model-run testing of the limits.

**How it showed.** Twelve clients kept 100,000 batches of 20 puts in flight. The term rose by 3 to 6 in 50 s, and a fifth of the peak was done. Another credential's puts waited up to 8.8 s.

**Cause.** The leader held seconds of parsed writes in one queue, and parsed the rest before it refused them. Its heap filled, and a full collection outlasted the followers' patience. The clients then sent their whole backlog to the next leader.

**Fix.** [The leader admits](../write-admission.md#the-leader) about 300 ms of writes, in a line for each credential, and refuses the rest unparsed. Clients shrink their windows to what it accepts.

**Result.** On a shared machine the term did not rise, the longest collection took 121 ms, and the rate did not fall.

**Cost.** A lookup in a small map for each write, at the client and at the leader.

**Tests.** `WriteAdmissionTest`, `ClientConnectionTest.aWriteThatTheLeaderHasNoRoomForIsRefusedUnparsed`, and the simulator's `WriteOverloadTest`.
