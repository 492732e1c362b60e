# A kept log lacked its last writes, or refused a cursor that had lost its hash

- **Kind:** lost data
- **State:** narrowed
- **Found by:** a model-written reading of 0.4.0

## How it showed

Both were found by reading, and are shown only by unit tests.

## Cause

A voter that had to copy a checkpoint kept its log only as far as it knew it to be committed. Its note of that is up to half a second old.
Separately, an empty page had no hash if the node's log no longer held the cursor's index, and a detached stretch refuses such a cursor.

## Fix

A fresher note would not be enough, since a follower can die before it hears of a commit. So the voter also keeps the rest of that term, and the file's name says how far it was known to be committed.
Once the node serves again, its state has the cluster's eras. An era lies within one term, so a kept entry is committed if its index is in the same era as the last known one. Only those entries are served.

An empty page keeps the hash that the reader sent, and a quiet reader is not moved to an index whose hash is unknown.

## Tests

`ColdLogTest.entriesPastTheKnownCommitAreGivenAsFarAsTheirTermWasCommitted` and `ChangeFeedTest.anEmptyPageKeepsTheCursorsHashThoughTheLogHasStartedAfresh`.

## Cost

Such a file has one more number in its name. Release 0.4.0 would ignore it.

## What remains

Entries that follow an election or a change of voters in that last half second are still left out. An era's fingerprint also covers its membership, so it does not tell its term. `ColdLogTest.soAreThoseOfALaterTerm` is expected to fail.

As before, a stretch from a branch that the voters have lost is served to a cursor that it follows. The eras prove nothing about the last entries of such a stretch.
