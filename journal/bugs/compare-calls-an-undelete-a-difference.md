# `compare` called an undelete a difference

Fixed in 0.7.0. Found by independent model-run testing of the operator's tools.

**How it showed.** A client removed a delete marker after the inventory. `compare` exited with 4, and cleared the bucket's mark.

**Cause.** It took a record's old time to mean that no later write had brought it. Removing a version uncovers an older record, and leaves no time in it.

**Fix.** A logged write that uncovers an old version at a key with no object explains that key: it shows that the key was hidden, as the inventory says. A rollback does not, since the key then had an object that the inventory lacks.
In a bucket with versions, a record's time proves nothing, so a mismatch is undecided when the log no longer reaches the inventory.

**Cost.** With such a short log, a real difference in a versioned bucket gives exit code 4 without clearing the mark.

**Tests.** `CompareTest.norIsAnUndeleteThoughARollbackExplainsNoUnlistedKey` and `CompareLogTest.aShortLogCannotShowThatNobodyUncoveredAnOldVersion`.
