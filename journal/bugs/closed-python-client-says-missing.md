# A closed Python client says that a key is missing

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the clients
- **Cases:** `clients/closing-a-client-makes-a-stat-say-missing`

## How it showed

Thirty-two threads waited for a paused proxy, and another closed their client. Every `stat` gave `None`.

## Cause

Closing the pool cancels the attempts that wait for a connection. The cancellation ended the whole call, and fsspec's `sync` gives `None` for that.

## The fix

A cancelled attempt is only a failed one, and the next raises `ClientClosed`. The blocking client also wraps each result, so a bare `None` is an error.

## The test

Two tests in `test_retries.py`, which end in `does_not_call_the_key_missing`.

## The cost

None.
