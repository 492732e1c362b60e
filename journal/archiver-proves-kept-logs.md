# The archiver proves a kept log, as a mirror does

## The problem

A mirror [refuses a kept log whose hashes lead nowhere](detached-pages-are-proved-by-hashes.md). The archiver took it, as the last copy, and a mirror bills what its archive holds. So a clone's entries reached exact bills through the archive.
There were three ways in: the archiver's own read when it was behind, a gap's start, and [a part within a gap](archive-keeps-what-any-node-has.md). At a gap's end the writer even put the known hash on the page, without comparing it.

## The options

Nothing here was timed.

| Option | Verdict |
|---|---|
| Keep such entries, marked as unproved, until the chain closes | It loses no last copy. But every reader of the archive must heed the mark, which 0.5.0 would not, so the archive needs a new version. And a numbered file never changes, so the true entries could not replace a clone's |
| Let only the mirror check the archive's hashes | Exports and restores would still give the clone's moments |
| Compare the hash at a gap's end | The earlier pages are written by then, and a log that ends within the gap is never compared |
| **One way in, `ProvedChanges`, on the mirror's `DetachedPages`** | Chosen. No format changes |

A kept page passes if its hashes lead to a node's present log, or to the start of a later file of the archive. Otherwise it counts as compacted.
The refusal passes on where the logs resume after the dead end. Without that, one unprovable log at a gap's start would hide the gap's end from the filler.

## Cost

- A sound kept log that ends inside a gap is left on its node. The filler keeps asking, and takes it once the rest has come. If that node drops it first, those moments are lost, where 0.5.0 kept them.
- A kept log is read twice, and its oldest entries may be trimmed during the first reading.

## An attempt to refute the limit

Could a log that ends inside a gap be proved by other means? Its entries carry the namespace's digest, but the missing entries can lead from any digest to the next base's. Terms and eras are equal in both copies. Times are too, if both ran at once.
So the two worlds in which either copy survived give the archiver the same bytes, and it can only take all such logs or none.

Nodes of 0.5.0 do not mark their kept pages, so the rule holds once the nodes are upgraded.

Only new evidence would lift the limit. If the replicated state kept the log's hash at some past indexes, such as each power of two, a kept log would be proved up to the last of those that it has. That needs a new format level, and was not built.

## Tests

`GapFillerTest.aKeptLogIsTakenJustIfItsHashesLeadToWhatIsProved` offers random stretches, half of them a clone's, and wants exactly the provable ones. It and `anArchiverThatIsBehindLeavesAClonesKeptLogAndTakesTheLogAfterIt` fail without the check.
`soAreThoseOfAKeptLogThatEndsInAGap` shows the cost, and is expected to fail.

`testing/cases/archiver-and-a-clones-kept-log` makes a clone of real programs, by starting one image of a voter twice with the same random start id. The archiver of 0.5.0 exports the clone's keys there, and this one reports a gap.
