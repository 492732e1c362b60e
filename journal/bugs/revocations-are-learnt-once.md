# Revocations are learnt only once, or too late

- **Kind:** security
- **State:** narrowed
- **Found by:** independent model-run testing of credentials
- **Cases:** security/running-client-ignores-a-new-revoked-txt, leads/new-listener-follows-a-revoked-voter, security/second-restore-revives-retired-keys

## How it showed

- A running client ignored a new `revoked.txt`, and its acknowledged puts went to a revoked voter.
- A listener followed a revoked voter, and still gave 404 for an acknowledged key 40 s after its valid seed returned.
- A retired token worked for a moment after a second restore.

## Cause

- `FolderTrust` reads the file only in its constructor.
- `RevocationList` learns only from greetings. By reading, a listener that is fed does not dial its other seeds again.
- Every held secret is accepted while the log names none.
- By reading: a node read its folder's list only when `ca.pem` changed. A client dropped a list whose signer it had not yet read from `ca.pem`, and a node tells its list only once.
  `RenewingTls` never tried a certificate again that was not yet valid when it was copied.

## Fix

Trust follows the union of all the revocations that a process can reach.

- A client reads its folder for each connection and four times a second, and a node twice a second. Every reply was already judged by the present list, so an open connection to a revoked node confirms nothing more.
- `RevocationSurvey` keeps asking each seed how many revocations it knows, and greets one that knows more. A silent seed is asked every few seconds, and the others about twice a minute. A node's own client does this for the node.
- A client keeps the last four lists that it could not verify, and tries them when `ca.pem` changes. It refuses another cluster's list, whose ids would make its own look longer.
- While the log names no secret, keys of any but the newest get 503.
- `RenewingTls` counts files as seen only once they are in use.

`credentials revoke` wrote the nodes' folders before it asked the cluster. Nodes that run from those folders would now have acted on a revocation that was never confirmed, so it writes them afterwards.

Waiting for every seed before serving was rejected, because one dead seed would stop every new listener.

## Tests

`ClientTrustTest`, which shuffles the arrival of lists and their authority; `RevocationSurveyTest`; `TlsAccessTest.aListThatIsCopiedIntoTheFolderTakesEffect` and `whileTheLogNamesNoSecretOnlyTheNewestIsAccepted`;
`RevokedNodeTest.aClientThatARevokedVoterServesTakesUpAListThatIsCopiedToIt` and `aClientLeavesARevokedVoterOnceItsValidSeedIsBack`.

## Cost

Each client and node reads two small files a few times a second, and opens at most one short connection a second for the survey. That needs no TLS unless the seed has news or runs 0.3.0.

## What remains

A process that can reach no valid node and has no current list [cannot know](clients-believe-revoked-node.md). For the same reason, a node that is given only a retired secret accepts its keys after a restore, until the leader logs its own.
A listener that has copied a revoked voter's history refuses reads once it knows, and its status asks for an empty folder. It does not drop that data itself.

`TlsAccessTest.norIsARetiredOneThatIsTheOnlySecretOfAnOldFolder` shows the retired secret, and is expected to fail.
