# Old data opens, and old programs are refused

## The problem

Release 0.3.0 could serve at format level 1 and run beside 0.1.0 and 0.2.0. A model-written review counted 33 product files that branched on
level 1 or 2, and 18 of 38 known issues that named an old release or level. The branches sat in the rules for elections and writes, where one of
them could [fork the log](bugs/removed-voter-revives-old-log-at-level-1.md). The code also compared levels with "the newest", so adding
level 3 would have stopped a level-2 cluster's time entries and refused its requests.

## What was chosen

Stored data of every release opens. Only 0.3.0 runs beside 0.4.0, and only at level 2. Each new format has a named gate, `Feature`.

### Leaving level 1

| Option | Verdict |
|---|---|
| Each folder migrates alone | Impossible. The level and the history id are in the hash-chained log, so a leader must log them |
| Require a stay on 0.3.0 | It needs no code, but a folder of 0.1.0 would not open |
| The first leader raises the level, after an ordinary roll call | The model forks: a removed voter and an emptied voter elect an old log |
| The roll call also requires that no disk is lost and that every configuration matches the log | We took this for enough, and were wrong. The model forked by a verified majority, which needs no roll call: it copied a removal that had never committed into level 2, whose roll call then left a voter out |
| In addition, no candidate raises a log that its own configuration contradicts | **Chosen**, as `FirstElection`. The model finds no fork within its bounds |

`QuorumModelTest` keeps the two losing rules as `RAISES_BESIDE_A_LOST_DISK` and `RAISES_AGAINST_ITS_OWN_CONFIGURATION`. The cost is that a cluster
which was stopped during a removal waits until an operator corrects `voters`. The fixture `0.1.0-mid-removal` is such a cluster.

### Refusing old programs

| Question | Answer |
|---|---|
| How is 0.2.0 told from 0.3.0? | Both say level 2, and their `Hello`s are the same. Only `Welcome.knows_eras` differs, so a node calls back each peer that names no release. The peer is admitted until the answer comes, since a one-way fault in the network must not shut out 0.3.0 |
| When does a new node refuse? | Before it opens its folder, so that it can go back. It asks the configured voters. If none answers within 5 s it takes the cluster for stopped, and its links refuse old peers later |
| Which old clients are refused? | Those that could be misled or need code of their own: operators' requests without a pass, and pins, scans and changes by 0.1.0, whose export drops content types. Plain reads and writes need no code, and keep working |

## What went wrong

- An empty listener never connected. A new link took the folder's level, 1, for its peer's, and was closed as too old before the peer had answered.
- The advice for a blocked first election offered `--trust-disk` even when most voters had lost their data. `RollCallTest` caught it. That case again says to restore a backup.
- The test of 0.3.0 at level 1 seemed to show that the refusal did not work. The test cluster had started the present build in place of 0.3.0, and that had raised the level.
- We first counted the [takeover of a write session](bugs/session-taken-over-at-level-1.md) as gone with level 1. But such sessions are stored data, and needed a fix of their own.
- We deleted the client's own check for new fields, since 0.3.0 refuses unknown fields by itself. But it calls them an invalid argument, where the manual promises
  `UpgradeRequired`. The fault run showed that as soon as the first new kind of read existed. The check is back, for connections to 0.3.0 only.
- Two tests spoke the raw protocol as an old client. Once such clients were refused, the tests no longer reached what they test, and nothing failed.

## Fault runs

Each run was `faults run --upgrade-from` with three voters, on four shared cores. The figures are of the history in which the releases are mixed.
The history after the raise passed each time.

| Seed | Faults | Operations | Result |
|---|---|---|---|
| 443494515 | 9, with a power cut and 2 changes of release | 291,067 | Every promise held |
| 1588890, with `--only swap-release,transfer,kill-leader,empty-disk` | 15, with 6 changes of release, in both directions | 210,372 | 264 reads got the wrong error code, as above |
| The same, after that fix | The same | 240,156 | Every promise held |

## Lines

These are sums over the commits of this work. The level-1 branches of the write rules went with the rewrite of those rules, and are not counted.

| | Added | Deleted |
|---|---|---|
| Product | 783 | 967 |
| Tests and test rigs | 919 | 1,471 |
| Manual and changelog | 116 | 99 |

The review expected 700 to 900 product lines to go, which was about right. It did not count what replaces them: the gates, the first election and the refusals.
The gain is less in size than in where the old cases lie, which is now at a node's start and at one election.

## Details that the manual leaves out

These held for 0.6.0.

### Upgrading: what each release wrote

| Release | Level | Its level added | Listener's store | Backup | Ledgerview's database |
|---|---|---|---|---|---|
| 0.1.0 | 1 | | RocksDB | 1 | 1 |
| 0.2.0 | 2 | Settings, content types and history ids | Runs 1 | 2 | 2 |
| 0.3.0 | 2 | | Runs 1 | 2 | 3 |
| 0.4.0 | 3 | Totals, owners, quotas, shared blobs, uploads, complete marks, migrations and routing | Runs 2 | 2 or 3 | 4 |
| 0.5.0 | 3 | | Runs 2 | 2 or 3 | 5 |
| 0.6.0 | 4 | Versions, birth tokens, and removals of parts that wait | Runs 2 | 3 | 6 |
