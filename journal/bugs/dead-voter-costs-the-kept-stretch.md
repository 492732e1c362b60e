# With a node down, Ledgerview lost a detached stretch while reading it

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the cold log
- **Cases:** billing/dead-voter-costs-the-kept-stretch

## How it showed

With one follower of three down, Ledgerview read a detached stretch at about 0.2 MB/s. Writes of 2 MB/s trimmed the stretch under it, and 9 and 14 billing periods stayed incomplete.

## Cause

`ChangePrefetcher` guesses where later pages begin. A guess has no hash, so a detached stretch refuses it, and the client waits 8 s for the dead node before it says so. The request with the hash waited behind each round of guesses.

## Fix

After one refusal it drops its other guesses, and makes none until it has read as far as the source had then applied.

In 0.4.0 that first refusal still waited for the dead node, and a stretch that was trimmed meanwhile was lost. Now a guess that has taken 250 ms no longer holds back the request with the hash.
Views share a request only if its hash is the same, since that one would otherwise have joined the guess.

## Tests

`SharedChangesTest.afterARefusedGuessNoOtherHoldsUpTheBacklog` and `aGuessThatWaitsForADeadNodeDoesNotHoldUpTheNextPage`.

## Cost

The rest of that backlog is read a page at a time. On a slow link, some pages are fetched twice.
