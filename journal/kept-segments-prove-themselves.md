# A kept segment proves itself, and one class judges a log

## The problem

A kept segment that named no membership was proved by the era of a reader's cursor, or by one that `Lineage.onlyEraAt` guessed for it. A reader that was already in a lost branch [got more of it](bugs/archiver-goes-on-in-a-lost-branch.md), and [unlocked it for others](bugs/one-cursor-unlocks-a-lost-branch.md).
A cursor without a hash got nothing, so an archive could not take the log's first entries from a kept log.

## The decision

The proof now takes only the files and the cluster's eras, so any cursor gets what is proved. A log that spools during a copy needs a membership for that.

| Source of a spool's membership | Verdict |
|---|---|
| The node's own old store | It may be stale. Voters that return to an earlier branch could then match it falsely |
| A new field in the parent's messages | First rejected, in the wrong belief that it needs level 4: nodes ignore unknown fields of each other's messages. Now `Feed.membership` |
| The state that refusals and manifests already carry | Chosen first, in `SpoolMembership`, and kept for parents of 0.5.0. It counts only at a position that the spool holds with the same hash |

A refusal usually gives the membership at the spool's first entry. A manifest gives it only at the checkpoint, and earlier files are then proved through the hash chain.
A wrong guess was that this would do as well: 16 of the model's 30 spooling seeds left some sound entries unserved. By reading, a fork or a damaged sector had cut them off from the file that names the membership. The model was then eased not to require those entries, which a second reader rejected: 0.5.0 served some of them, to a cursor with an era.

Two changes closed that, and every seed has the whole requirement again.

- **The first entries of each feed come with the membership before them.** A spool's files then all name one, whether a refusal or the leader restarted the log, and wherever the node is killed. The simulator's log refuses any entry whose membership it was not told.
- **Eras that are learnt later are stored by hash**, in `log-cold/eras`. A state lists the eras of its whole log, so once a spool reaches it, each nameless file's base and terms have a known era. This alone mends the 16 seeds, but not a node that dies before it reaches a state. It also covers a log of 0.4.0 that is still in use at the upgrade.

| Rejected | Why |
|---|---|
| Restart the log only where a heard state's membership is in force | A crowd could no longer share a checkpoint after a voter's reboot, and the leader's word to a voter carries no state |
| Write a heard state's eras into each segment at once | Until the spool reaches that state's hash, they may be another branch's |
| Put the learnt eras into the next segment | A fork or damage removes that segment, which was the bug |

**Cost.** Logs that 0.4.0 kept, and the spools of unfinished copies that 0.5.0 made or fed, are served only if they hold a membership or lead to a file that names one. Readers get `CursorCompacted`, and an archive reports a gap.

## One judge

`SkippedVersions` went with the ordering of exports. `Branch` had three verdicts of its own, of which callers used one. `StoredCursors.isLost` now only puts that question to a node, whose `Lineage` answers it.

## Not built: replaying an archive backwards

It would recover [the moments before a first base that began again](bugs/archive-cannot-give-its-moments.md), and [the end of a gap](bugs/archiver-records-gap-that-a-node-could-fill.md). Nothing here was measured.

| Option | Verdict |
|---|---|
| Log replaced inline bodies | Not enough. An entry also lacks the former values of other rows and of settings, and the digest covers those rows |
| Log all former values at level 4 | Complete. But 1,000 deletes could add 4 MB to an entry, and removing parts would log each part again, so the limits on entries must be derived anew |
| Replay backwards where the digest happens to agree | It fails for any stretch with an upload, a counted blob or a replaced body, and `--status` could not say which moments it has |

Both gaps are reported, and never give a wrong answer. [Going forwards](archive-keeps-what-any-node-has.md) recovers what any node still has.

## A spool that Raft fills

The first sweep of 4,000 seeds after the feed named its membership failed in eight. A voter that is copying a checkpoint [answers a roll call](../docs/concepts/voters.md), and then takes the winner's entries through Raft and not through a feed.
Those files again named no membership. So a leader's `Append` now names it too, for a follower that is not verified. A verified follower has a state, and its messages are unchanged.

Seed 3382 later showed a remainder. An `Append` for a verified start of a voter can reach its next start, which has an old disk and has begun a spool at that very entry.
From level 4 the follower drops such entries, as if they were lost, and the leader sends them again with the membership. Below that level it takes them, since a leader of 0.5.0 never names one, and that file cannot prove itself.
Naming the membership in every `Append` would cover both, but adds its bytes to each message of every follower.
