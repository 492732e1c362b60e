# A node that was behind a rotation denied valid keys

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of histories, and of credentials
- **Cases:** history/node-behind-a-rotation-calls-valid-keys-invalid, security/starting-node-rejects-valid-key, security/node-with-replaced-secret-stays-ready

## How it showed

A node that had missed a rotation answered the new keys with a final 401 or 403, where 503 is promised. One that held only a secret from before the upgrade denied every key, and said that it was ready.

## Cause

A secret that the applied log did not name was taken for a retired one, though it could be newer than that log. Readiness used another rule than requests did.

## Fix

A secret is handed out only after it is logged. So a node denies one that it holds and the log does not name only once a check has been confirmed that began after it got the secret.
Readiness uses the same rule.

For a secret that it neither holds nor knows, the check must have begun after a caller first named it. A first fix trusted any node within its lag limit, which still denied a key that was used just after its rotation.
The leader leaves a forwarded write's unknown secret to the `Decider`.

## Tests

`TlsAccessTest.aNodeThatMayHaveMissedARotationDeniesNoKeyOfIt`.

## Cost

A key of another cluster gets 503 the first time that a node sees its secret, and while the node is behind. Its retry gets 401 or 403. A node remembers 1,024 such secrets.
