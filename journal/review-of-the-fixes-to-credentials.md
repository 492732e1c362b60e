# Review of the fixes to credentials

A model-run review of e3c3565d, c1298337, 9d007eaa, 1b88518f, f5a3ee80 and 23e37d58, independent of their author.

## Finds

- [A refused start by root shut the running node out of its data folder](bugs/refused-start-shuts-node-out.md). It is fixed.
- A voter that restarts on a hand-made secret before the first `revoke` answers valid tokens with 503, and is not ready. The `revoke` still works, and ends that. The manual said that every node keeps the old secret, which a restarted one no longer has.

## Changed tests

| Test | Verdict |
|---|---|
| `CredentialsTest.aNodeDoesNotTakeAnotherClustersSecret` | Accepted. Its last assertion required a node to take any unmarked secret, which was the bug. It now needs the authority's signature first, and two other tests require the refusal without it. The rest is unchanged. |
| `RevocationTest.aReplacedSecretIsRefusedByAListenerThatStillHoldsIt` | As strict. It gained the manual's `revoke`, which the changelog lists as a needed step. That revokes `newcomer` and not `writer`, so only the secret's retirement can refuse the writer's two tokens. No assertion or wait changed. |
| `TlsAccessTest.aRestartWithAnOldFolderAndNothingAppliedAdmitsNobodyWhoWasRevoked` | Stricter. Losing the watermark's folder is the old test, in which only the data folder has the list. Losing the data folder is new. |
| `AdoptedKeysTest.aNewAuthorityRefusesTheLeakedSecretsOnceItHasTheOldOnesFile` | As strict. The new folder had to move away from the old one, or the test would pass without the copy. |

With the fixes taken out, the new tests fail in `SettingsTest`, `CredentialShareTest`, `CredentialsTest`, `AdoptedKeysTest`, `TlsAccessTest`, `LauncherTest` and `RevokedNodeTest`.

## What held

Clusters of three voters and a listener were made by 0.2.0, 0.3.0 and 0.4.0. After each step, every token put and read through every node. No valid token was refused, and no ended one was accepted. There was no other load.

- With one voter upgraded from 0.3.0 or 0.4.0: a revocation, a secret replaced by hand, that voter's rollback, a revocation by the old command line, and the rolling upgrade.
- After a stopped upgrade from 0.2.0: a revocation, and a secret replaced by hand.
- On all three: a rotation with an overlap of 25 s, `replace-authority` with a revocation between its steps, and a kill of every node.

These held on a sole voter:

- It ran as the chart's user, with read-only credentials and volumes that it reached through their group. A revocation outlasted a second restore, and a rollback to 0.4.0.
- A new authority refused a secret that 0.4.0 had recorded as leaked, and adopted a changed one. A closed folder and broken links lay beside it.
- A client refused another cluster's voter under the same authority.

Turns at long replies were only read, and tried in their unit test.

## Leads

These come from reading, and were not run.

- If the authority's hand-made secret is in lower case, or every user can read it, `revoke` succeeds without signing for it. Once the file is mended, the old secret stays in force until another `revoke`.
- A rehearsal of `revoke --rotate` on a copy that lies beside the real folder bars the real cluster's adopted secrets from every later `adopt`. The refusal does not say which folder recorded the leak.
- `chmod` drops a folder's setgid bit if its owner is not in its group. New files would then be closed to that group.
