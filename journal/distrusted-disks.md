# Voters that distrust their disks

## Problem

A voter restored from a copy has forgotten votes and acknowledgements, and cannot tell. The starting design answers with
start ids, verification, and a quorum of either a verified majority or every voter. Its model left out membership
changes, snapshots and pre-votes. These are the places where the rules needed more.

"Every voter" later proved able to lose a write, and [the roll call](roll-call.md) replaced it.

## Start ids live in the membership

Naming a start id is a membership entry that leaves the set of voters alone. So it is truncated, checkpointed and sent
to listeners like any other, and one function, `Quorum.isMet`, serves elections, commits and read checks.

A leader takes a different start id from a follower only in answer to a message sent after it first heard the present
one. Otherwise a delayed reply would name a dead start again, and cost the live one its standing.

## "Every voter" under an old membership

Old disks hold old memberships, so "every voter" must include those in the start-up configuration. It took three tries.

1. **The candidate adds its own configuration, in elections only** (7379398). Wrong, found on paper. Pause the leader
   of three, grow to five, and roll the other two back. The old leader needs no election and has no new configuration,
   so it commits with "every voter" of the three.
2. **Each unverified voter sends its configuration with its standing** (3bc8af3). Then commits and checks see it too.
   Safe, but simulation seed 749 stranded a cluster: power failed while a removal was in the best log and not yet
   committed. Every configuration still named that voter, and the candidate no longer asked it.
3. **The membership also records the voter removed last, who is excused** (786ddf4). Only the last, and only until it is
   added again. Excusing all that were ever removed fails on paper: shrink from five to three, grow back under the same
   names, and two old disks with one laggard are "every voter" again.

The price is that a voter which missed two removals, and then a site power cut, waits until its configuration is edited.
The status names whom it waits for.

## `--trust-disk` comes too late

An operator learns that the cluster is waiting only after the voters have started, and so drawn new ids. Going back to
the last verified id can strand the cluster, since the best log may already name a later one. Counting a trusted voter
under any id would let its delayed replies count after a later rollback. So a disk remembers the ids it has had since it
was last verified, and a trusted voter counts under exactly those. Both rejected options were ruled out on paper.

A disk that was seen to be empty, damaged or behind its mark stays marked as lost until it is verified. Otherwise a second
restart would make it look trustworthy.

## A leader that removes itself

Until the removal is committed, it may hold the only log that can win, so it must still campaign. The first version asked
whether it was a voter in the last membership known to be committed. After a restart that can lie before its own
promotion, and seed 387 stranded a cluster so. It now campaigns whenever the uncommitted membership removed it.

Seed numbers here replay only at the commits just before their fixes.
