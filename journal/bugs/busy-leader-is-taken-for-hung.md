# A busy leader was taken for hung

Fixed in 0.7.0. Found by a model-run review of overload.

**Cause.** A leader counted as hung once one entry had waited a second to be synced or applied, even if those before it were moving. A hung leader hands over at once, without the spell of good service that a successor otherwise owes. So an overload could move each leader in turn.

**Fix.** Work has hung only if none at all was finished for that second. A store also stops taking entries when its merges are far behind, so a stall in applying is blamed on a successor only as a stall in deciding is: after it has served well, or once the stall outlasts its proof. A log that stops syncing is blamed at once.

**Cost.** A leader that has just taken over from a slow one, and whose store alone hangs, is replaced after 5 s or more, where it took 1.

A successor that served well for 5 s, and only then built a backlog, [had another cause](overloaded-leader-starves-its-store.md).

**Tests.** `SickVotersTest.soDoStallsOfApplyingThatFollowTheLead` and `aSuccessorWhoseDiskHangsIsStillReplaced`.
