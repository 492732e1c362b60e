# The simulator

## Problem

A million runs must fit in half an hour on eight cores, and each must still reach compaction, catch-up and elections.

## Decisions

**Small and short.** A run has 1 to 5 voters, a dozen keys, retention of a few entries, and 1 to 8 seconds of faults. It
averages 16,000 events. Messages pass as objects, without encoding. A profile was flat, so nothing was tuned.

**Checkers see inside.** They know what each disk has synced, and the moment at which any node first treats an entry as
committed. So an acknowledgement before a sync fails at once, with no need for a power cut to follow, and no search for a
linearization is needed. The real-process rig checks from outside, with separate code.

**Most requests go straight to a node,** since the real client soon learns to avoid the cut-off and deposed nodes that
matter most. Two runs in five also have the real client, and most of those have mirrors.

**Faults wait for delicate moments,** such as a saved vote, an election or an installed checkpoint. At first each such
trap fired once. With guards removed, 2,000 seeds then found neither a leader elected before its vote was saved, nor two
membership changes at once. Some runs now repeat one fault at one kind of moment, and some have an operator who asks for
changes without waiting (9732605). Both are now found, and so was a real fault, at seed 387.

## What it found

No seed has given a wrong answer or lost a write. All findings were failures to make progress. Seeds replay only at the
commits just before their fixes.

| Seed | Fault | Fixed in |
|---|---|---|
| 158 | A mirror never fetched if its monotonic clock was negative | d940ffa |
| 535, 2093 | Listeners, and a voter that was catching up, stayed for ever under a removed voter | eb6da63 |
| 1000 | An orphan never found the only vacancy, four hops down | eb6da63 |
| 749 | A power cut during a removal left no electable voter | 786ddf4 |
| 9731 | A removed voter's old list of voters overwrote the real one | 2b744cf |
| 38913 | Old news of an ancestor hid the only vacancy | 2b744cf |
| 387 | A new voter that alone held its own removal did not campaign | d8f74f0 |
| 52470, 341718 | Directories raced around a loop of listeners, and multiplied | a41ef8a |

One failure was the test's. Seed 148320 expected a listener to rejoin although the only voter that it had ever known was
replaced and stopped. The simulated operator now gives such a listener new seeds, but only if it knows no member at all
(e192f3c). Looking into it showed that a restarted listener ignored the voters on its own disk, which was fixed (b066fd0).

## Long sweeps

Each ran seeds from 0 upward, on eight cores of a busy 32-core machine, at 170 to 280 s for 100,000. A sweep was started
again whenever the protocol changed.

| Commit | Seeds | Failed |
|---|---|---|
| 9732605 | 150,000 | 1: seed 148320, above |
| b066fd0 | 500,000 | 2: the loop of directories, above |
| a41ef8a | 200,000 | 0 |
| 8a3d0f3 | 300,000 | 0 |
| b4c102f, the released protocol | 1,000,000 | 0 |

The last took 37 minutes, and covered 15.9 billion events and 56 simulated days. The rarest of its 60 faults and paths was
reached by 13,967 seeds.

## A million seeds with all the harm that the docs allow

At `60f5d74`, seeds 0 to 999,999 covered 27 billion events and 66 simulated days. No seed lost a write or gave a wrong answer. Four never
recovered after healing. They replay at `10b2d12`.

| Seeds | Cause | Fix |
|---|---|---|
| 186411, 233574, 704038 | A voter was removed, and added again at a new address within one term. The leader's new link counted its messages from zero, so a late answer on the old link passed for the newest. The leader logged that answer's address, where nobody listened | A new link's serials go on from the old one's, and earlier answers are dropped |
| 565494 | At level 1 a removal first makes the voter a joining member. This one had never been named, so it left the roll, while every configuration still listed it. After a power cut the only log that could win was refused as an old copy | That step gives it a start id that no process has |

The last states had misled us. Two of the first three looked like faults of the roll call and `votersAdded`, since only a roll call needs the
voter that nobody could reach. The third looked like the simulator's fault. Printing each membership as it was logged showed the address going back and forth.

A real node would have found the voter again when it called, by its `AddressBook`, which the simulator then lacked. The same late answer could also have had a dead start named again.

Each cause has a scripted test that fails without its fix, in `ReplicationRulesTest` and `RollCallTest`. The model has neither serials nor level 1, so it could find neither.

## Sweeps that favour changes of voters

`Sweep --voters` was added for those faults. The first 20,000 seeds passed. Of the next 20,000, two stalled: 3017780 and 3019218. In both, the simulated operator
moved a machine whose addition had been asked for and had not yet committed, and nobody could reach it. That was the missing `AddressBook`.

The simulator now uses the product's. With it alone, the three seeds above would have passed and their fault stayed. So `AddressesMoveOn` fails a run whose log takes a member
back to an address that it has left. Random runs still move no machine that is a committed voter; `AddressesTest` does, on real processes.

One of the next 9,000 was the checker's fault. In seed 4003633 clock steps left the log's time a minute ahead, so the idle leader logged nothing, and a meter that had skipped
entries waited for one. The run now goes on writing while most clocks are behind the log. In production such a meter waits for a write or for `reset-time`.
At `f9a03e25`, 10,000 more such seeds failed twice in that way, and both pass with the mended check. At `42c5ea9c`, 6,000 ordinary seeds passed.

## The million again

At `e6748c7b`, seeds 0 to 799,999 and, with `--voters`, 800,000 to 999,999 covered 29 billion events. None lost a write, forked the log or gave a wrong value. Ten failed.
Each was replayed on that commit with only its fix, since any other change moves every seed.

| Seeds | Cause | Fix |
|---|---|---|
| 648019, 991206 | A listener let a read in while it was fresh. The read waited for a page, the process was paused, and it answered past the lag limit. The value was right for the read's time, but P5 says that such a node refuses | A read that has waited for the disk asks the gate again, as one that has waited for its turn already did |
| 367387, 375882, 788774 | A connection gave back its last 32 KiB of the budget only when it held nothing. One with overlapping polls never does, and thousands of them could have kept the pool | It gives all back once it is within half its allowance |
| 428946 | The simulator's fault. Its greedy callers stayed connected for good, in every place that the leader has for clients, so the client was rightly refused | If they still do 15 s after the healing, those that have their answers leave |
| 31191, 424272, 697712, 985592 | A billing meter never caught up | [The review of bills](review-of-archive-and-bills.md) |

At `762325a7`, the same million gave two failures, both with `--voters`. In each the cluster stopped and said why, as the docs say that it does. The simulated operator was at fault.

| Seed | Cause | Change |
|---|---|---|
| 931853 | It stopped a machine to move it, and would start it only once there was a leader. An earlier request had logged that machine as joining, so the roll call waited for it | After the healing it starts the machine that it is adding |
| 932631 | A joining voter was started on the wrong folder just before its promotion committed. One of two is no minority, but they would have recovered. It then asked to remove that voter, and the announcement stopped the survivor | It asks for no removal while half of the voters are harmed. The runbook says the same |

The second is a real cost of announcing changes. A verified survivor of two that has led its newest term knows that the other never led after it, so it could go on. That rule is not built.

## The eased workloads are back

The operator no longer starts a machine that it is adding, avoids a removal from a harmed half, or corrects a stranded node's configuration. The crowd keeps its connections. A run in which a removal
leaves too many disks harmed goes on with every check but progress; about one in a hundred does, and none has forked. The four seeds that once failed pass, but other changes have given them other stories,
so `GrowthTest`, `NewcomersTest` and `MissedChangesTest` script what is still open.

Of 20,000 ordinary seeds and 28,000 with `--voters`, four failed. Each stopped at level 1, on a configuration that had [missed two removals](bugs/node-that-missed-changes-waits.md).

## The last sweeps

| Commit | Ordinary seeds | With `--voters` | Stalls | Safety checks that failed |
|---|---|---|---|---|
| `7baf9e3b` | 1,000,000 to 1,349,999 | 1,000,000 to 1,299,999 | 32 | None |
| `7ef75792` | 2,000,000 to 2,499,999 | 2,500,000 to 2,999,999 | 11 | One |

In seed 2558738 the log forked. The simulator had [passed `--trust-disk` for an old copy](bugs/simulator-trusts-an-old-voter-file.md), which the assumptions exclude.
The million ran before write sessions got random ids and listeners read the voters from their logs; no quorum rule changed after it.

Of the first 32 stalls, the simulated operator caused 27, by [not finishing an interrupted removal](bugs/second-removal-at-level-1-stops-roll-call.md#tests).
The rest were sorted by their last states. Only 1032808 and 2735203 were traced.

| Looks like | Seeds |
|---|---|
| [A listener that missed changes of voters](bugs/node-that-missed-changes-waits.md) | 1032808, 1108046, 1321986, 2448722, 2469728, 2696099, 2865618, 2913052 |
| [An old configuration at level 1](bugs/restored-configuration-stops-level-1.md) | 1251122, 1272256, 2522387, 2533174, 2758822, 2774238, 2879479 |
| [A roll call that waits for a newcomer](bugs/newcomer-blocks-power-cut-recovery.md), which was stopped to be moved | 2735203 |

## The sweep of 0.4.0

At `d44f472f`, seeds 0 to 65,999 failed no safety check. Two stalled with "never saw a write succeed at format level 1". Both were traced, and both keep the assumptions.

| Seed | Cause | Verdict |
|---|---|---|
| 38533 | One disk of three was lost. Another voter had started so often without a leader that it had dropped the start id which the log names, so `--trust-disk` could not make it count | A new product bug, [since narrowed](bugs/many-restarts-defeat-trust-disk.md). It is not confined to level 1 |
| 62938 | Two disks of five were lost, and the other three were trusted. An election on trusted disks first waits 1 s for listeners. `Operator.repair` restarted every voter about every 0.4 s, so the wait never ended | The simulated operator's fault. The advice says to restart once |

In 62938 the operator acts whenever any voter shows the advice, and v1 went on showing it after it had been followed. That voter had lost data, and judged by a log that ended at index 2.
A person could be misled by that line too, but only until the election, 1 s later or 5 s with listeners.

At first both looked like the operator's fault, since it restarts the voters without end in both. Replays with one change at a time told them apart.

| Change | 38533 | 62938 |
|---|---|---|
| The operator follows the advice only once | Stalls | Passes |
| It follows the advice at most every 8 s | Stalls | Passes |
| A voter keeps 1,000 former start ids, not 16 | Passes | Not run |

Both seeds now pass. The product's fix alone cures 38533. For 62938 the operator follows the advice at most every 8 s, and the deadline for progress is unchanged.
The wait is right to begin anew in each process: what listeners told an earlier one is gone, and it guards against trusting an old disk.

## A first sweep of 0.5.0

At `ba944c03`, seeds 5,000,000 to 5,015,999 all passed. Every second block of 2,000 ran with `--voters`. The sweep was meant to reach 100,000 seeds, and was stopped to free the machine.

At `3540a8ed`, seeds 6,000,000 to 6,051,999 ran in the same way. No safety check failed, and three made no progress, all without `--voters`:

- 6005295: [one slow disk after a power cut](bugs/slow-disk-prolongs-a-roll-call.md). It recovers 2 s after the deadline.
- 6028146 and 6040338: [most voters on wrong folders before the first commit](bugs/wrong-folders-stop-a-new-cluster.md).

All three replay at `ecf74306`. Both bugs are open, and have scripted tests.

At `b135e926`, seeds 0 to 3,999 and 7,002,000 to 7,003,999 passed, and so did 7,000,000 to 7,001,999 with `--voters`.

## The last sweep of 0.5.0

At `10d20713`, seeds 7,000,000 to 7,079,999 ran, every second block of 2,000 with `--voters`. No safety check failed, and six made no progress.

| Seeds | Cause | How we know |
|---|---|---|
| 7000576, 7031699, 7064283 | [Most voters on wrong folders before the first commit](bugs/wrong-folders-stop-a-new-cluster.md) | The traces show it, and they pass without `RollCall.wasCreatedAgain` |
| 7003604, 7048946 | [One slow disk after a power cut](bugs/slow-disk-prolongs-a-roll-call.md) | The slow voter leaves to copy a checkpoint, and the leader steps down. With a later deadline, they recover after 36 and 35 s |
| 7007926 | A new bug: [a store with only the first entry passes for a backup](bugs/first-entry-passes-for-a-backup.md) | The voter's origin changes to index 1 after its log is damaged |

None comes from the change to handovers in `5c6ded17`. With that change undone, each has the same trace.

Seeds 7,080,000 to 7,099,999, the rest of the sweep from 7,000,000, all passed.

## The sweeps of 0.6.0

Every fifth block of 5,000 ran with `--voters`. No safety check failed.

| Commit | Seeds | Made no progress |
|---|---|---|
| `de0e79644` | 2,000,000 to 2,049,999 | 2018646 and 2029814 |
| The release's Java, as at `ddf5c570a` | 3,000,000 to 3,099,999 | 3024380, 3025274 and 3074960 |

Four have two known causes, which are open. The trace of 3024380 shows [one disk that syncs in 951 ms after every voter lost power](bugs/slow-disk-prolongs-a-roll-call.md), and that voter copying a checkpoint.
Those of 2018646, 2029814 and 3025274 show [most voters on wrong folders just as the first leader is elected](bugs/wrong-folders-stop-a-new-cluster.md), and end with that bug's message. We did not replay them with the rule switched off.

In 3074960, with `--voters`, one listener did not serve within the checker's 30 s. At second 20 the voters had no leader, and two of them were copying a checkpoint at about 2.3 kB/s. No voter fed the listener until about second 30.
By then it was behind the log again, and its new copy was 87% done and still moving at the deadline. So slow copies seem to have added up. We did not replay it with a later deadline, nor find why they were so slow.

## Details that the manual leaves out

These held for 0.6.0.

### Testing: the simulator

A failure names its seed and checker, and replays exactly at the same commit. With 2,000 seeds or more, the test goes on until every listed fault and rare path is reached, and fails if 8,000 further seeds do not do that. [The journal](simulator.md) lists the long sweeps.

### Testing: what checks each promise

`UnknownFieldsTest`, `JsonRefusalTest`, `S3ModelTest` and `S3HostTest` cover P8. `QuorumModelTest` tries every schedule of up to five nodes or three terms against the quorum and membership rules, without checkpoints or unsynced writes.
