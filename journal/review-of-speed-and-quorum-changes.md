# A review of the speed work and the later quorum changes

This review is model-labelled. Its author wrote none of the code, read the changes after `10b2d12` line by line, and tried to build a schedule that
loses a write, forks the log, gives a wrong answer or stalls for good. None loses a write or gives a wrong answer within the assumptions.
One stalls for good, and one forks the log where the guarantees say that the cluster stops.

## Findings

Each test was seen to fail without its fix.

| | Schedule | Fix | Test |
|---|---|---|---|
| 1 | A leader's read for a large batch hangs. Such reads are not timed, so only a log that stands still for 2 s shows it. But the entries for the time keep the log moving, and the leader stays. The batch also keeps later entries from retiring, so a busy leader ends up refusing every write | No entry is logged for the time while writes wait | `LeadershipTest` |
| 2 | Of three voters, A logs "remove C" and is cut off. B and C acknowledge a write, and both disks are emptied. By A's log only one voter of two is lost, so a roll call elects, and the write is gone without a word. A promotion that never committed does the same, as do five voters | A candidate that does not know its last change to be committed also refuses if most of the earlier voters are lost | `RollCallTest`, and `OPEN_REMOVAL` in the model |
| 3 | A node begins to lead while its deciding thread is in a poll. That poll takes the first writes before the epoch starts, and answers that the node does not lead. Clients retry, but `WriteThreadsTest` failed now and then | Without an epoch, writes queue behind any start that is due | `WritePathTest` |
| 4 | A listener's read finds a damaged page, and has waited past the lag limit. It was refused as late, and the node did not hear of the damage | The failure is reported first | `LoopReaderTest` |

The simulator could not find 1, because it timed the reads of large batches, which a node does not. It no longer does. Timing them in a node was
rejected on paper: they run at a low priority and 32 rows at a time, so every bulk load would look like a sick leader.

Finding 2 needs a majority of lost disks, so random runs never go there. The model had emptied disks at will only for even numbers of voters.

### Other fixes for finding 2

| Option | Why not |
|---|---|
| Refuse at half whenever a leaving member is lost too | It leaves promotions open |
| Refuse at half after any change that makes the voters even | One lost voter and a lost newcomer are within the assumptions, and would strand the cluster |
| Mark a newly promoted member, and clear the mark by a later entry | A new field and one more entry, for what the log already says |
| Test every membership since the last known commit | After a restart that can be several changes ago. Two lost disks of five are most of an earlier three |

The chosen rule cannot strand a cluster that keeps the assumptions. If the change has not committed, the earlier voters are the committed ones. If it
has, a minority and one leaving member are at most half of them. The model takes the worst case each way: for safety a candidate knows of every
commit, and for progress of none. The cost falls outside the assumptions: two voters that have just grown from one may stop if the first is emptied.

All with disks emptied at will, and `visible`:

| Bounds | Without the rule | With it |
|---|---|---|
| `voters=3 remove=1 wipe=2 terms=3 log=5` | Forks | 239,713 states |
| `voters=3 remove=2 wipe=2 terms=3 log=8` | Forks | 1,308,289 |
| `voters=2 spares=1 add=1 remove=1 wipe=2 terms=2 log=9` | Forks | 1,438,296 |
| `voters=3 spares=1 add=1 wipe=2 terms=2 log=7 campaign=2` | Forks | 1,452,352 |
| `voters=3 remove=1 wipe=3 terms=3 log=6` | Forks | 2,193,266 |
| `voters=4 remove=1 wipe=3 terms=2 log=6` | No fork | 5,468,489 |
| `voters=5 remove=1 wipe=3 terms=2 log=4 campaign=2` | No fork in so short a log | 10,045,435 |

With the fixes of 1 and 2, all 48 searches of `QuorumModelTest` pass, and so do 12,000 seeds, half of them with `--voters`. So does `UpgradeTest`, beside real nodes of 0.1.0.

One finding affected timing only: a far voter with spare cores hid near ones without from a sick leader. `da496480` weighs them instead.

## Tried, and found sound

| Schedule | What stops it |
|---|---|
| An odd number of voters commits a change with less than a majority of them | Every majority of one more or one fewer holds a majority of the odd set |
| An announcement and its change are logged together | The change waits until the membership is committed |
| A promotion uses the announcement of a removal | Either change is covered. The removal then announces again if it must |
| A node of 0.1.0 meets the start id `none` | It takes it for a superseded start, and names the real one |
| A member that is added again answers on its old link | The new link's serials start above the old one's last |
| A voter that has failed finds its own notice at its address, and refuses to reopen | The notice names no node |
| A restart is shut out by the links of the process before it | They close with it, or fall silent in 2 s. Every admitted link gets a keepalive |
| A listener uses level 2 data before it has shut out old nodes | The notice precedes the data on each link, and data is handled after the raise |
| A full session table evicts the session that is writing | Its answer is logged first, and a retry is told that the outcome is unknown |
| A revoked write is refused though an earlier attempt was logged | The session's answer comes first, and a client in doubt stays so |
| A write without locks passes another to its key, or a bucket's deletion | It runs only if every lock is free. Nothing retires between its read and its decision |
| A small entry passes a large one that is being encoded | It is encoded in place only when none is outstanding |
| The row cache is emptied during a read or an apply | Each shard keeps the index of its last change |
| The stat parser disagrees with protobuf | Not in two million generated frames. Validation and rights see the same message either way |
| A bucket's name outside ASCII is cut down to another's key | Validation comes first on every port |
| A reply refers to the client's buffer after it is reused | Each frame is copied before it is parsed |
| An old client gets a packed page | Only a request that asks for one does |
| A page's number spills into the bits of a key's filter | That takes a run of 256 MiB, and runs end at 64 |
| A list that has waited skips a layer or a live key | A layer is marked empty only if it lacked no page, and a stretch of deletes grows only on complete reads |
| A listing shows a record whose head is cut short | It then loads the tail |
| Reading a batch's rows together takes an unreadable row for absent | Only `NotFound` counts as absent. Any other row is read again by itself |
| Time that one of two clocks has lost carries the log ahead | It is made up only as far as the other clock. One gap is left: one clock is set back from a fault, and the other goes ahead before the leader's next look, a second later |
| A change stream takes a page from an old node of another history, or a refused frame hides the next | A page from behind the session is refused, as before, and now asked for elsewhere. The frame's length is consumed whatever is read of it |
| An idle log's index outgrows the heap | Each entry counts as 256 bytes toward the retention |

## Tests that changed

| Test | Verdict |
|---|---|
| The simulated meter's progress | As strict. Writes are added only while half of the clocks are behind the log, when no entry for the time is due. But twenty a second failed seed 7303394, one of 10,000. Its log keeps 30 bytes, and the view was rebuilt twelve times too, so the test was wrong. One a second, as now, is as strict. A real meter resumes at the view's index, so it falls behind for good only if the log is shorter than the view's lag |
| `FreshnessTest` | Chose a deep listener once, and passed if that one then moved up. It now reads at all four, of which one is always deep |
| The simulator's crowd | Left after 15 s in every run, which would free memory that an idle connection keeps. It now leaves only if it holds all connections |
| `GrowthTest`, removed voters | Stricter, but the case that only the count keeps out had gone. Restored, with the removal at level 1 |
| `GrowthTest`, a promotion that never committed | The fix of finding 2 would have hidden its guard. It now uses an old copy, and forks without the skipped number |
| `PeerNetworkTest` | The reversed expectation is right, and a new test has the other half. Nothing showed that a voter ignores a listener's level with its data; added |
| The model's log bounds | Each rose by the announcements that its changes need, and every weakening is still caught |
| `ArchitectureTest` | Allowed Netty's buffers in every state machine. Now only in `requests.connection` |
| `PlainStatsTest` | Met only frames one byte from a valid one. It now repeats, reorders, pads and cuts fields |
| `AgainstRocksDbTest` | Never began a second cursor later than the first, so no test of the store caught a wrong bookmark. It does now |
| `SickVotersTest`, `IndexMemoryTest`, `LeadershipTest`, `LastingViewTest`, `LoopReaderTest`, `S3IfMatchTest`, `TwoHistoriesTest`, `CheckPacerTest` | Stricter, or as strict under a changed rule |

## Not read

The archive and billing, the cold log beyond its read path, JSON and S3 beyond `If-Match`, the training of the JVM's caches, and the scale study.
The rules that only affect timing (packet loss, the rate of copies, hedges, contended cores) and the disk reserve were read, and not tested.
Level 1 was run beside 0.1.0 only by `UpgradeTest`, which changes no voters.
