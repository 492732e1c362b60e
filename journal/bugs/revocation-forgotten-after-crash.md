# Revoked nodes and admins were obeyed after a crash of every voter

- **Kind:** security
- **State:** narrowed
- **Found by:** independent model-run testing of credentials, and of the known bugs
- **Cases:** security/restart-readmits-revoked-node, security/restart-obeys-revoked-admin, known/level-1-revocation-lost-with-leader

## How it showed

Every node was killed, and started with a credential folder that was old or read-only. Two valid voters of five and a revoked one elected a leader,
a revoked listener was fed later writes, and a revoked admin removed a voter. At format level 1, a revocation was lost with the leader after the command had returned.

## Cause

A node judged its peers and admins by `revoked.txt` in its credential folder, and by the settings that it had applied. After a crash those are the store's
last flush until a leader exists, so the election itself was judged by old settings.

## Fix

Each node keeps the signed list in its data folder (`RevocationList`), and reads it before it opens a port. The leader answers a revocation only once a majority of
the voters, not counting revoked ones, say in their status that they have stored it (`RevocationQuorum`). Every quorum then has a voter that knows, and it sends the list first on each link.
A node closes a revoked peer's links on the thread that brought the list, before it takes the next message.

Reading the revocations from the log at the start was rejected. The revoked voter may be one of the majority that committed the entry, so it and the voters
that lack the entry would be a quorum. It would also do nothing at level 1. Refusing administration until the node has caught up would block the repair of a cluster that has no verified quorum.

## Tests

`TlsAccessTest`: `aRestartWithAnOldFolderAndNothingAppliedAdmitsNobodyWhoWasRevoked`, `aRevocationIsAnsweredOnlyOnceMostVotersHaveStoredIt`, `aRevokedVoterDoesNotCountAmongThoseThatHaveStoredIt`
and `aRevokedPeerIsCutOffBeforeTheNextMessageIsTaken`. `RevocationTest.aRevokedVoterMakesNoQuorumAfterACrashWithOldFolders`.

## Cost

A revocation takes about 100 ms more, and a second or two while a voter hangs. Revoking the leader returns only once another leads. The data folder and the status each gain one item, which older releases ignore.

## What remains

A voter of an older release cannot say what it has stored, and counts if it answers. A node with an empty data folder and an old credential folder knows of no revocation until a valid peer has greeted it.

No test shows this yet.
