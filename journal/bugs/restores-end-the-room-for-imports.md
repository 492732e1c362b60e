# After two restores, a migration set no ids aside

Fixed before the release of 0.7.0. Found by independent model-run testing of imports.

**How it showed.** A cluster was restored twice. In a migration of a versioned bucket that had had a delete, a client wrote a key. `import` then left out the key's history, "where too few ids are sure to be unused", and exited with 4. Without the restores it stored it.

**Cause.** So that no writer can use up the versions, the leader left no room once they had reached 2^44. But each restore skips up to 2^44 versions, so two get there half of the time.

**Fix.** The bound is 2^50, which takes about 128 restores.

**Cost.** A writer that begins a billion migrations can use an eighth of the versions that JSON's readers can hold.

**Test.** `DeleteTrackingTest.aMigrationLeavesIdsAfterRestoresHaveRaisedTheVersions`.
