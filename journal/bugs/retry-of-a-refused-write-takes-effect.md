# A retry of a refused write took effect

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of recorded histories
- **Cases:** `history/retry-of-a-refused-write-takes-effect`, `objects/retry-repeats-a-quota-refusal-after-the-quota-is-raised`

## How it showed

A copy between unlike buckets got 400. After the data had changed, an attempt with the same `Idempotency-Key` succeeded. The Java client allowed for this, and so called such a refusal unknown after any doubtful attempt.
The manual also said that no 403 is remembered, though a quota's is.

## Cause

Only an `Outcome` was logged. A refusal with words of its own was thrown as a `WriteRefusal`, and forgotten.

## Fix

`Decider` turns every `WriteRefusal` of an operation into an outcome, unless its code is UNAVAILABLE. So a refusal that is added later is covered too. The reply says `decided`, and the client passes it on.

The outcome keeps the error's code, and packs the cause and a hash of the message into its number. A retry is judged again only to recover the words. If the hash differs, it gets a general message.
A numbered list of reasons was rejected, since messages name classes, buckets and counts. A new error code would stop a 0.4.0 node.

A quota's refusal stays remembered, because forgetting it would be this same bug. The manual now says so.

## Cost

A caller must use a new key after curing a refusal. A leader of 0.4.0 that repeats such an outcome gives the right code with the wrong words.

## Tests

`LoggedRefusalsTest` changes the data between attempts, in a write session and under a key.
