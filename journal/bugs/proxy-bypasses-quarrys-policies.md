# The proxy let a key list what Quarry's policy hides from it

- **Kind:** security
- **State:** fixed
- **Found by:** a model-run reading of the manual's caveats
- **Cases:** none

## How it showed

A key that Quarry limits to one prefix could list and HEAD its whole bucket through the shipped proxy.

## Cause

Listeners judge by role and bucket. Nothing asked the operator whether that is all that Quarry does.

## Fix

Each line given to `credentials adopt` ends with `whole` or `limited`. Nodes never get a limited key, and the proxy sends its requests to Quarry, by a list that `adopt` writes.
So a proxy with an old list gives such a key 403, and hides nothing less.

The first form also sent such a key's later pages to Quarry, with a listener's token, which independent model-run testing showed to skip keys. Those now stay with the listeners.

Keys that 0.2.0 had adopted still counted as `whole`, though nobody had said so. Nodes now refuse every key in a file of that version, and log why. The proxy then asks Quarry.

Having the listener refuse and the proxy then try Quarry would need no list, but HAProxy retries only within one backend.

## Tests

`ProxyTest.listenersGetHeadsAndListingsAndNothingElse` and `AdoptedKeysTest.aKeyThatQuarryLimitsIsListedForTheProxyAndKeptFromNodes`, and `keysOfTheFirstVersionMayBeLimitedAndWorkOnlyOnceAdoptedAgain`.

## Cost

Scripts that adopt keys need a fourth word, and the proxy one more file. Four cases that adopt a key have copies with that word in `testing/cases/adapted.patch`. Jobs that send keys of 0.2.0's file straight to a node get 403 until the keys are adopted again.
