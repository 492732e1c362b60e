# Revocations are learnt only once, or too late

- **Kind:** security
- **State:** open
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
