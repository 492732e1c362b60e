# A review of the quorum rules

This review is model-labelled. Its author wrote none of [the roll call](roll-call.md), read it line by line, and tried to build a
schedule that loses a write, serves a stale read or strands the cluster. Three schedules forked the log, all in the simulator.
Each needs a cluster that once had a single voter or has outgrown its witnesses, and a `node.json` that is read-only or lags.

## Findings

| | Schedule | Fix | Test |
|---|---|---|---|
| 1 | A founder is removed. The others record `votersAdded`, and the founder is added again with its first, read-only configuration. Its old disk, one of three, elects itself and commits | Once a cluster has outgrown its witnesses, every newcomer must record that count | `GrowthTest`, and `FOUNDER_RETURNS` in the model |
| 2 | A sole voter sends a promotion, and dies before its own sync. The newcomer is dropped, but runs on. Two others are added, and the founder's disk is emptied. The dropped member's log also says "one added", so the founder's `votersAdded: 1` does not refuse it, and the two elect a leader | A new leader that finds a named joining member makes the next promotion skip a number | `GrowthTest` |
| 3 | Of two voters, one is removed and never hears of it. The other adds a third, is removed, and is started on an empty folder. The two elect a leader. The guarantees allowed this, since no other disk was harmed | At first only advice, since the two look like a cluster of two that has lost a disk. Now [an announcement](roll-call.md#half-of-the-voters-lost) tells them apart | `GrowthTest`, and `HALF_REMOVES` in the model |
| 4 | A voter's disk hangs, but it answers heartbeats. No promotion happens, so `voter replace` waits for the voter that it is to replace, and does not say so | The leader waits 10 s, and then counts the witnesses that it has | `MembershipTest` |

The tests of 1, 2 and 4, and the search for 3, were seen to fail without their fixes.

Neither rig was likely to find them. The model allowed no election while a cluster grew, so its founder never left. It now has a
`handover` bound: it finds 1 in 474,503 states, and passes 5,325,254 with the fixes. It cannot reach 2, which needs an unsynced write
or six nodes. The simulator has two spare machines, and its operator corrects a configuration whenever it is refused.

### Other fixes for finding 2

All were rejected on paper.

- **Refuse a log whose count only equals the configuration's.** After a power cut the right log can end in its promotion too.
- **Raise the count when a joining member is dropped.** That entry can be lost as well, and then passes for a promotion.
- **Let a new leader raise the count itself.** Setting it by hand restarts the leader, which would ask for the next number.
- **Record the next number before the promotion.** It covers growth, but leaves "records the count" short of "knows of the voter"
  everywhere else.

## Tried, and found sound

| Schedule | What stops it |
|---|---|
| A later leader drops a joining member whose promotion then commits | It must first commit in its term, which defeats the promotion's log |
| The voters that record the count miss every witness | At the first size that outgrows them, the witnesses are half of the voters |
| A leader that is off the roll gathers acknowledgements from disks that are harmed in turn | Each must be named again, by that leader or by one that deposes it |
| An entry commits under a membership that has not committed | Its majority still outnumbers the harmed disks of the committed voters |
| A lost joining member and a lost minority make "most have lost data" | They are at most half |
| A removal would leave too many disks harmed | It is refused unless a majority of the rest are verified |
| A copy starts at another path, or on the real one while that is unmounted | It is stored as unverified before its log's counter can rise |
| A second process overwrites the mark | The first is then unproven, never lost |
| A voter resets its log for a checkpoint, and the site loses power | It names its base as committed, and an unharmed voter holds that |
| A damaged store keeps a log that ends on a dead branch | It takes no part until a checkpoint is in, and then joins as any follower |
| Two leaders log different history ids | Only an applied id fences |
| The leader applies and flushes what its own log has not synced | It counts only when synced, and a log that is behind its store is reset |
| At level 1, a removal is abandoned, or meets 0.1.0 as leader, or the raise | The member stays on the roll, and may be promoted again. No removal was reported |
| A slow leader hands over, or says that it hears no quorum | Both only start or allow an election. Votes, commits and checks are judged as before |

On real processes, the four cases that broke 0.1.0 pass: the abandoned removal, default scans and reads of changes, two damaged
stores, and voters that are created again. Level 1 with 0.1.0 voters was only read. These searches also pass:

| Bounds | States |
|---|---|
| `voters=3 remove=2 add=2 grown=2 record=3 harm=2 terms=2 log=13 campaign=1` | 3,388,385 |
| `voters=2 spares=1 add=1 grown=1 swap=1 harm=1 terms=3 log=7` | 894,718 |
| `voters=3 remove=1 swap=1 terms=3 log=6` | 184,504 |

After the fixes, every search in `QuorumModelTest` and 3,000 further seeds pass. Those three ran before the fix of finding 2. One with a removal, harm, `--trust-disk` and a read together did not finish in 100 s.

## Tests that changed with the repair

| Test | Verdict |
|---|---|
| `QuorumTest` | Had lost four cases: a configuration that names a joining member, with and without its answer, a superseded start on the roll, and a majority despite a configuration. Restored |
| `QuarryClientTest` | Its stub now poses as the newest release, so nothing showed that an old node is still served. One test does |
| `JsonRefusalTest` | Now also requires that an oversized body without a type is refused before it is sent |
| `ReplicaStorageTest` | A copy from before the last start id is unproven by design, and tested as such. The case of a condemned store that costs the log had gone. Restored, at level 1 |
| `MembershipTest`, `ReplicationRulesTest`, `LoneVoter`, `UpgradeTest` | As strict |
| `Progress` | As strict. It drops only a node whose removal has committed, and needs all voters verified at once |

## Left open, and since closed

| Point | Now |
|---|---|
| The model rolled a disk back only to a prefix of its present log | `old_branch` brings back a log that the node has given up. Three searches with it pass |
| At level 1, a voter that no leader had named left the roll at the first step of its removal | It stays. [Seed 565494](simulator.md#a-million-seeds-with-all-the-harm-that-the-docs-allow) was this |
| Nothing refused a second process of one voter | [Two guards](roll-call.md#two-processes-of-one-voter) do |
