# The roll call

## Problem

A quorum was a verified majority, or else "every voter". Reading that rule line by line gave five ways to lose an
acknowledged write with only a minority of disks harmed. The plainest runs on three real voters:

1. Leader A logs "remove B" on its own disk only, and dies.
2. B and C acknowledge a put. B goes down, and C's disk is emptied.
3. A and C are "every voter" of A's log. They elect A, and the key is gone.

The others: `node.json` lags a promotion; a deposed leader collects "every voter" from one rolled-back disk at a time; a
folder left on another machine is named again under its old verified id; and a wrong folder brands the real one lost.

A million seeds had passed, because the simulator did less harm than the documented assumptions allow. It counted a
requested removal as a bad disk, handed every start a perfect `node.json`, and never moved a folder.

## The rules

| Rule | In | Without it the model finds |
|---|---|---|
| The second quorum is every member, answering from the process that granted a unanimous pre-vote | `RollCall` | A term led twice, or a fork, with five voters harmed in turn |
| A read check takes only a verified majority | `QuorumGatherer` | A check that misses a commit |
| A voter first becomes a leaving member, and stays on the roll until that commits | `MembershipRules.remove` | The fork above |
| A joining member is on the roll once it is named | `RollCall.roll` | A fork, growing from two to three |
| Any member may campaign, and no leader drops itself | `MembershipRules` | A power cut that strands the cluster |
| A promotion counts its witnesses, and the cluster outgrows them only once configurations record it | `MembershipRules.promote` | A fork, growing from one to three, or three to five |
| An even number of voters announces a change first, and a roll call then needs more than half to have kept their data | `MembershipRules.announce`, `RollCall` | A fork, when the half that made the change is emptied |
| A superseded start is never named again, and only a verified id outlives its process | `MembershipRules.name`, `VoterRecord` | A fork, with a moved folder |

**Why a roll call is safe.** Its processes were all alive at one instant, between pre-vote and vote. If the roll covers
that instant's voters, most were unharmed, so one holds each commit and refuses a log without it. Otherwise the candidate
missed a promotion. That promotion's witnesses are on its roll, and stored an entry that it lacks. One of them still knows,
by its disk or its configuration, and refuses. This is an argument and a bounded search, not a proof.

## Promotion: three designs

1. **Wait until every voter has stored the newest membership.** Simple, and the first design. But a dead voter then blocks
   every `voter add`, which is when one is needed. `voter replace` would have to remove first. Rejected on paper: removing
   the dead voter first leaves exactly the same witnesses, so the wait buys nothing.
2. **Count the witnesses** (built). The leader waits for every voter that is up, and logs how few that has ever been. While
   they outnumber the largest minority, the first assumption alone keeps one of them whole.
3. **Refuse to grow past twice the witnesses.** Safe with no help from outside the disk, but a cluster founded with one voter
   could never reach three.

Past that size something outside the disk must remember, since the old disk of a sole voter looks just like a power cut. So
`node.json` has `votersAdded`, and the leader promotes only when enough voters report having written it. Where the file is
read-only, `voter add` is refused with the value to set.

The first idea for that guard was to record a log index, and mark a shorter log as lost. It fails on paper. Shrink from
three to one and grow back: a removed voter that missed its removal and the rolled-back founder are one lost disk of two,
which is no majority. A count that vetoes any roll call under an older membership has no such gap. Unlike the old list of
names, a count that is out of date never makes the cluster wait.

A [later review](review-of-quorum.md) found two gaps in this guard: a witness that leaves and returns, and a promotion that never commits.

## Half of the voters lost

A roll call is refused when most voters have visibly lost their data. With an even number that left a gap. Of two voters, A removes B alone, since it is a majority of
what remains. Later A is removed and emptied. B sees one disk of two lost, and the two elect a leader. Only a current `node.json` on A stopped that.
The review had concluded that no rule could, since B cannot tell. But B can be made to know beforehand.

| Option | Verdict |
|---|---|
| Refuse whenever half are lost | The model strands the cluster in 199 states: an uncommitted removal makes one lost disk of three look like one of two. It stays as `ALWAYS_REFUSES_HALF_LOST` |
| End a removal only once a majority of the old voters have its first step | Rejected on paper. If the leaving one of two dies just then, no voter can ever be added. It also leaves promotions open |
| Commit an announcement under the old voters, and refuse at half only under it | Built |

A candidate without the announcement meets more than half that stored it. They refuse its log, or are lost and so are most. A candidate with it is held to half. The voters of
an announcement are always the committed ones, so the stricter test never stops a cluster that keeps the assumptions.

A new leader does not withdraw an announcement, since the change may lie on a disk that it has not heard. So one that was abandoned stays until the next change.
The costs are one more entry for such a change, and that two voters stop if one loses its disk at that time.

| Bounds, with disks emptied at will | Without the rule | With it |
|---|---|---|
| Two voters, one removed | Forks | 2,741 states |
| Two voters, one added | Forks | 45,233 |
| Four voters, one removed | Forks | 363,593 |

The simulator and the model now empty removed voters whatever their configurations say.

## Two processes of one voter

Each copy of a folder draws its own start id, so two processes would be named in turn. That is one harmed disk for good, and with `--trust-disk` or a sole voter it is a fork.

| Option | Verdict |
|---|---|
| The leader refuses to name a start while it hears another | Rejected on paper. It covers neither votes nor read checks |
| Admit the newcomer, and shut it out if the first is still heard | Rejected on paper. A trusted copy counts at once |
| Every node admits one process of a voter, until that has been silent for two keepalive ticks | Built, in `VoterProcesses` |
| A voter without a start mark first calls its own known addresses | Built, in `OwnAddressProbe`. It covers a sole voter, and copies of all voters |

A killed process closes its connections, so its successor waits for nothing. After a power cut the wait is at most 2 s, which the machine's start outlasts.
Safety within the assumptions rests on neither guard, and the simulator has neither. A first process that nobody hears cannot be told from a dead one.

## What remains an assumption

With one folder left behind, the model passes. With three of five it should not, though that is argued and too large to
search. Move all three at once, so that a roll call names the new starts. The three old folders then still make a verified
majority of their old log, and can vote one at a time. No rule on the old machines can know. The runbook says to delete them.

## Other choices

- **A leader hands over before its own removal.** Otherwise it would have to step down between the two steps, and its caller
  could only be told "unknown".
- **Level 1 removes through a joining member**, which the first release can read, so a dead voter does not block an upgrade.
  It adds no voter, since it has nowhere to count witnesses.
- **A mark judges only its own start id, path and boot.** The price is that a copy from before the voter's last start id is
  now unproven, where it used to be lost. It still counts for nothing until verified.
- **The log records its own trimming**, in `log/trimmed`. Keeping any log that passes its checksums would be simpler, but a
  voter tells its peers that its base is committed, and that is false if someone deleted the first files.

## Evidence

`QuorumModelTest` calls the product's rules. It was ported from a model that shared no code with the product, and on the
same bounds the two agree closely: 53,941 against 53,955 states for a removal, and 3,902,366 against 3,902,367 for two removals
from four. These larger searches also pass, and are not in the tests:

| Bounds | States |
|---|---|
| `voters=3 harm=2 write=1 read=1 terms=3 log=4 late` | 12,272,899 |
| `voters=3 spares=1 add=1 remove=1 harm=2 terms=2 log=6` | 17,907,113 |
| `voters=1 spares=2 add=2 record=2 harm=2 terms=3 log=8` | 12,513,738 |
| `voters=4 remove=2 harm=2 terms=2 log=6` | 3,902,366 |
| `voters=5 remove=1 harm=2 terms=2 log=4` | 6,101,233 |

The simulator and its scripted tests found three faults, none a lost write.

- A sole voter that had just restarted left a parked read waiting, because it answered the check before it was verified.
  A voter now answers parked checks again when it is verified.
- In 5 of 60,000 seeds a new voter with a stale configuration knew nobody who was left, and never got its checkpoint. It now
  asks the leader or candidate that is calling it.
- In 1 of 60,000, a listener stayed below a removed voter for good. A seed gave the old address of the last voter, and its
  silence made the listener avoid that id at its new address too. Nodes are now avoided by address.

Two more seeds were the checker's fault: it waited for a read at a voter whose abandoned removal had meanwhile committed.

Two searches did not finish in 400 s, and had found nothing: growth from three to five with configurations being rewritten, and
from four to five with faults at any time.

**Is the simulator now harsh enough?** Rules were taken out of the product one at a time, and seeds run from 0.

| Taken out | Seeds that fail |
|---|---|
| A mark judges only its own start | 10 of 12,000 |
| Joining members are on the roll | 13 of 12,000 |
| Removal takes two steps | 1 of 12,000 |
| The guard on growth | None of 12,000. Then 1 of 4,000, once a fault gave the founders their first disks and cut them off together |
| A superseded start is not named again | None of 12,000 |

So random runs remain weak on these schedules, and the model and the scripted tests in `RollCallTest` and
`ReplicationRulesTest` are what guards them.

On real processes, 16 faults on three voters and 100 on five kept every promise, with the rig's four new kinds among them.

## Costs

- When a majority reboots under a live leader, that leader must step down and a roll call must elect one. That takes about a second.
- After a power cut the cluster also waits for a member that is joining or leaving.

## Details that the manual leaves out

These held for 0.6.0.

### Voters and their disks: verified voters

an election in which every voter must take part. The winner can then commit in its own term. A roll call also needs any voter that is being removed, and any joining voter that has caught up and has not since been
silent for 10 s. Each must answer from the same process that granted the pre-vote.

| Situation | Result |
|---|---|
| Three stores are damaged, but not their logs. | They copy the store of a voter that has all the entries before those logs. |

### Voters and their disks: old copies of a folder

Every 5 s, a verified voter records a committed entry as its **watermark**, beside `node.json` and in the start mark. A sole voter does so before every acknowledgement, unless a save takes over 2 s.
At every start on a folder that lacks what either file names, the voter reports that it has lost data.
Once a voter has been verified on a wrong folder, its original folder is out of date in the same way.

No log is [elected without a quorum](../docs/concepts/voters.md#proofs-of-later-writes) if it lacks the watermark of a voter that has lost data or was newly created. So if you create or restore a cluster again, include every voter.
If one voter has an empty or damaged folder and still has its old watermark file, the cluster elects no leader.

After a reboot, a voter cannot tell its own old copy in three cases: the copy is less than 5 s old, the folder of `node.json` is read-only, or that folder was restored together with the data.

A watermark of another history stops an election too, unless it was there before the folder was made. That exposes the folders of an earlier restore, and copies from before the first start.
If you start voters with `--watermark-dir`, give `load` and `restore` the same option. Otherwise copies from before the first start look like a new `restore`.

### Voters and their disks: proofs of later writes

An election by a roll call, or with a trusted disk, first waits 5 s to hear from the listeners, or 1 s if the voters have never seen one. An ordinary failover does not wait.
It then elects no log that lacks a committed entry which a listener has, or which another voter has or had.

The voters save such a proof, so it outlasts their restarts and its source. `status` names the source, and you can [discard those writes](../docs/operations/runbook.md#recover-from-a-site-power-cut).
A listener of another history, or of a log that the voters have already left, stops no election.

### Voters and their disks: one process for each voter

A voter whose folder may be a copy refuses to start if it finds itself running at an address that its log or `node.json` lists. Every node also refuses a voter's second process, until the first has closed its connections or been silent for 1 to 2 s. Both report `voter-1 is already running at ADDRESS`.
