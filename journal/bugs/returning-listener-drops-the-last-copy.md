# A returning node dropped the only copy of a gap's entries

- **Kind:** lost data
- **State:** fixed
- **Found by:** independent model-run testing of the archive's fixes
- **Cases:** archive5/returning-listener-drops-the-gaps-entries

## How it showed

The only node with the entries of an archive's gap was started after the others' logs had passed its own end. It copied a checkpoint, and the gap
stayed for good. The namespace was whole; what was lost is the history of those changes.

## Cause

`ChangeFeed` answers only behind the read gate, which is shut until the checkpoint is in. Restarting the log for the copy cleared it, and the cold log.

The same mistake was in two more places. A node that had been down for a day deleted its cold log for its age, before anybody could ask for it. And one damaged cold segment took all earlier ones with it.

## Fix

The cold log may have gaps. Before the log starts afresh, its committed segments are linked there as a detached stretch. Nobody is asked or waited for, so a dead archiver stops nothing.
The stretch counts toward the log's size, may use the room that the new log has not filled, and is the first to go when the disk needs room. For a day after a start or a restart of the log, nothing goes for its age.

All of a listener's log is committed. A voter keeps what it knows to be: by its store, its note of what it had applied, or a later commit of the same term.

No chain of hashes leads from a detached stretch to the node's state, so it is served only to a cursor whose hash it follows. That also keeps Ledgerview's search for the log's start right, which takes the log to have no gaps.
Ledgerview's guesses at later pages have no hash, so their refusal no longer counts as that of the next page.

Serving before the gate opens would fall short: it races the copy, and the archiver asks only once a minute.

## Tests

`ReturningListenerTest`, `ColdLogTest`, `ChangeFeedTest.detachedEntriesGoOnlyToACursorWithTheHashThatTheyFollow`, `ReplicaStorageTest.aVoterThatWasOutrunKeepsWhatItHadNotedAsCommitted`, `HashChainTest`, `SharedChangesTest`.

## Cost

A node that copies a checkpoint no longer frees its log at once, and one that restarts daily keeps its cold log up to its share of the disk. No format changed; 0.2.0 deletes detached segments at its start.
Ledgerview reads a detached stretch a page at a time ([why](dead-voter-costs-the-kept-stretch.md)).

The cold log's limits apply: there is none at format level 1, nor within 2 GiB of the disk's reserve.
