# A kept log lacked its last writes, or refused a cursor that had lost its hash

- **Kind:** lost data
- **State:** fixed
- **Found by:** a model-written reading of 0.4.0

## How it showed

Both were found by reading, and are shown only by unit tests.

## Cause

A voter that had to copy a checkpoint kept its log only as far as it knew it to be committed. Its note of that is up to half a second old.
Separately, an empty page had no hash if the node's log no longer held the cursor's index, and a detached stretch refuses such a cursor.

## Fix

A fresher note would not be enough, since a follower can die before it hears of a commit. The first fix also kept the rest of the noted term, and served it as far as the noted entry's era went on. That left out what followed an election or a change of voters, and trusted a note from a lost branch.

Now the voter keeps its whole log, and [each entry's own era proves it](kept-log-gives-a-lost-branch.md#fix). The cost is listed there.

An empty page keeps the hash that the reader sent, and a quiet reader is not moved to an index whose hash is unknown.

## Tests

`ColdLogTest.entriesAreGivenAsFarAsTheCommittedLogHasThem` and `soAreThoseOfALaterTerm`, and `ChangeFeedTest.anEmptyPageKeepsTheCursorsHashThoughTheLogHasStartedAfresh`.

An independent model-run review found the first two as strict as before: each still checks every entry up to the last committed one, and that the next is refused.
