# `--trust-disk` on an old copy lost an acknowledged write

- **Kind:** lost data
- **State:** assumed
- **Found by:** the project's own notes, and shown by independent model-run testing of the known bugs
- **Cases:** known/trust-disk-on-old-copy-loses-writes

## How it showed

Two voters of three acknowledged a write, and the site lost power. One did not return, and the other came back on a copy. With `--trust-disk`, as `status` advises, the write was gone.

## Cause

No running voter knew that the copy was old. A listener may have known, but was not asked.

## Fix

A verified voter renews [its watermark](former-folders-pass-a-roll-call.md) every 5 s. A copy that lacks it is lost, and the flag is ignored for it.

The flag is also checked against the listeners (`CommitEvidence`). Their logs hold only committed entries. A listener names its last entry whenever it asks a voter to feed it,
and in the directory once its checks have gone unanswered for a second. If an election needs a trusted disk, it waits 5 s for those reports, and then elects no log that lacks a reported entry.
`status` names the listener and the rescue. Sound disks are never stopped: a majority of them includes a voter with every committed entry, and a voter that trails leaves the election to it.

| Simpler form | Why it was dropped |
|---|---|
| Ignore the flag on a disk that is behind a listener | A sound follower is often behind a listener, and its vote may be needed |
| Check only a candidate that was given the flag | A sound voter that trails wins with the copy's vote. The model finds that as `ONLY_A_TRUSTED_CANDIDATE_ASKS_LISTENERS` |
| Only the candidate waits | It may have finished waiting before the copy starts, and only the copy may hear the listener. So the trusted voter also holds back its pre-vote |
| Forget a report when its listener stops | The rescue begins by stopping that listener. A report is [saved until the log holds it](voters-ignore-evidence-of-later-writes.md) |
| Take the history from the message that carries a report | An empty listener names no history, so the reports of its children were dropped. 6 of 80 seeds showed it. Each report now names its own |
| Always wait 5 s | A cluster without listeners would recover 4 s later for nothing. A voter notes in its file that it has heard of a listener, and otherwise waits 1 s |

An earlier `voter` file beside a log that had replaced a lost one, and a flushed store, passed for a whole disk. With `--trust-disk` it forked the log on 26 of 60 seeds. The new log now has its own note of the loss,
`log/replaced`, with the counter of the `voter` file that recorded it. A file with a lower counter is lost. The note goes once the voter is verified. Keeping the log's end in the `voter` file
would cover more, but that point can lie in a segment that a sound log later deletes. `ErasedLossTest` and `ReplicaStorageTest` show it.

## Tests

`TrustedDisksTest`, which also passed 80 seeds, and `OldFoldersTest.aCopyThatIsSomeSecondsOldCannotBeTrustedAfterAPowerCut`.
`QuorumModelTest` has a `listener` that every voter hears. Its first form passed 8.5 million states and proved nothing, because a disk that went back also forgot its start id, and so never counted.
The weakened rule passed too, which showed that. Now the weakened rule forks, and the product's rule passes 80,139 states, or 2.0 million with `trust=2 log=4`.

The case was also run on real processes with a listener added and the watermark deleted. Release 0.3.0 lost the write. This release refused and named the listener, and served the write when the disk was sound. Each was run once.

## Cost

That of the watermark, and 5 s more for a recovery with `--trust-disk`, or 1 s without listeners.

## What remains

The case itself has no listener and a copy under a second old, and still shows. Both running voters then have the same bytes as after a power cut at the moment of the copy, when the flag is right.
So this is [an assumption](../assumptions.md), and `OldFoldersTest.aCopyFromTheLastMomentCannotBeTrustedEither` is expected to fail.
Syncing the watermark before every acknowledgement would only move the problem to a copy that includes the watermark.

A listener can be missed: one of 0.3.0 that is below another listener, or one that needs over 1 s to reach voters whose disks have never heard of any.
