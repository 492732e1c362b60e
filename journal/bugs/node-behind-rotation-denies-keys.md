# A node that was behind a rotation denied valid keys

- **Kind:** wrong answer
- **State:** narrowed
- **Found by:** independent model-run testing of histories, and of credentials
- **Cases:** history/node-behind-a-rotation-calls-valid-keys-invalid, security/starting-node-rejects-valid-key, security/node-with-replaced-secret-stays-ready

## How it showed

A node that had missed a rotation answered the new keys with a final 401 or 403, where 503 is promised. One that held only a secret from before the upgrade denied every key, and said that it was ready.

## Cause

A secret that the applied log did not name was taken for a retired one, though it could be newer than that log. Readiness used another rule than requests did.

## Fix

A secret is handed out only after it is logged. So a node denies one that it holds and the log does not name only once a check has been confirmed that began after it got the secret.
For a secret that it neither holds nor knows, it answers 503 unless it is within its lag limit. Readiness uses the same rule. The leader leaves a forwarded write's unknown secret to the `Decider`.

## Tests

`TlsAccessTest.aNodeThatMayHaveMissedARotationDeniesNoKeyOfIt`.

## Cost

Keys of other clusters get 503 from a node that is behind.

## What remains

A node that has neither the new secret's file nor the rotation's entry, and is still within its lag limit, denies a new key. That takes a key that is used within that limit of the rotation, before its node was given the file.
