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

## Tests

`SharedChangesTest.afterARefusedGuessNoOtherHoldsUpTheBacklog`.

## Cost

The rest of that backlog is read a page at a time. The first refusal still waits for a node that is down, and a stretch that is trimmed in that time is lost.
