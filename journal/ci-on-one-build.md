# CI on one build

## The problem

CI took 39 minutes, in four phases that ran in turn. Each module waited for its dependencies' linting and tests. Eight lanes of slow tests then compiled the project again, and each ran one class at a time.
The first failure hid the rest. Patterns of initials gave each lane its classes, and nothing checked that they covered all. The goal was 20 minutes on 32 cores.

## How to run one class

| Option | Cost | Verdict |
|---|---|---|
| Maven in a copy, for each of 126 slow classes | A build of 2.7 CPU-minutes each, or an incremental pass over 24 modules | Not built |
| Fixed lanes, balanced by hand | Every new class unbalances them | Not built |
| **JUnit's console, on class paths that the build writes** | About a second to start | Chosen |

The console takes its JVM options from the poms' `argLine`. The quick tests still run under `mvn verify`, since that is what users type, and Hadoop's under its profile, which swaps a library.
Both get a copy of the built tree, mounted at the checkout's own path, so that Maven compiles only what depends on a rebuilt jar.

Each job has its own process ids, `/tmp` and `/dev/shm`, so nothing outlives it, and it cannot signal another job's process. The JVM names a file in `/tmp` after its id, so the first needs the second.
All but the release's and the Spark example's checks also have their own network. Those two fetch from Maven's repository while their nodes run.

## How to share the cores

Four cores for each class would waste most: slow tests used 1.2 cores on average. So they share a pool, and each counts as its recorded mean use, or 1.5 cores if that is more.
The three fault runs take turns on eight cores of their own. Their limits and seeds are unchanged. Seeds and linters run at a lower priority.

`QuorumModelTest` is the longest job, with 12 CPU-minutes on one thread. Its largest search has 18 million states in a heap of 2 GiB, so its cases were not made concurrent. It starts first.

## Exactly once

JUnit's discovery lists the classes with quick tests and those with slow ones, whatever their names. Git lists every `*Test.java`, in any module or profile. The reports must show each in its lane once.
A run passed this with 430 or so quick classes, 126 slow ones and Hadoop's two. With one class taken out of the record and another doubled, the check named both.

## Numbers

One run in a fresh clone, with libraries already downloaded. Other builds and tests held the machine at a load of 120, and the run had no recorded durations, so its order was arbitrary.

| Lane | Jobs | Longest job | CPU-minutes |
|---|---|---|---|
| `build`, with five earlier releases | 8 | 1:57 | 23 |
| `slow` | 126 | 22:03 | 269 |
| `faults` | 3 | 6:16 | 60 |
| `verify`, with PostgreSQL | 1 | 19:51 | 45 |
| `product` | 2 | 8:59 | 26 |
| `hadoop` | 1 | 10:40 | 19 |
| `seeds` | 1 | 14:27 | 18 |
| `lint` | 2 | 12:54 | 15 |
| All | 144 | **28:26** in all | 474 |

The machine's use of memory rose by up to 45 GiB, and of disk by 9, the other work included. The lane `cases` came later, and took 28 CPU-minutes with one more case than it has.
500 CPU-minutes fill 32 cores for 16 minutes, so 20 is within reach, but this run does not show it.
A second run, also without durations and at a load of 150, took 31:07 and 453 CPU-minutes.

We guessed 50 CPU-minutes for the seeds, from a short sweep that was mostly compilation. We also guessed that crowding would make many tests fail. None did in that run, whose failures came with a change of format that was under way. At least three did in the next, at a load of 150.

## `mvn verify` on two cores

One run of `efdc23e6` in a fresh clone, without PostgreSQL, took **15:20** and 28:48 of CPU time. The machine's load was 10 to 160. [The last measurement](quick-tests.md), also on a busy machine, gave 10:10 and 18:52. So the goal of ten minutes is missed.
We did not separate new tests from crowding. The simulator's module took 514 s, where it had taken 253, and the acceptance tests 373 s, where they had taken 234.

Nothing was moved to `slow`. The ten longest methods take 300 s of 1,490, and taking a test out saves half its time, so they would gain only two and a half minutes. Time it on a quiet machine first.

## Tests that failed by chance

| Test | Cause | Now |
|---|---|---|
| `MadeUpWritesTest` | The old epoch took the write that opens a session, and abandoned it. The test went on with session 0. We had guessed that one made-up write saw another | It waits for the new epoch, and checks the reply. Failures in 3,000 crowded runs: 29 before, none after |
| `SmallDiskTest` | An election fell between the first refusal and its one look at `status`: 1 run of 8, at a load of 120. A handover to a voter with more room would do the same | It writes on until `status` reports the refusal, as its test at full speed does. The bound before the first refusal is unchanged |
| `SmallDiskTest`, keys refused at 29 MB | [Already traced and fixed](disk-reserve.md#the-size-of-the-reserve) | Eight crowded runs were first refused at 38.3 to 38.7 MiB, and the bound is 32 |
| `FreshnessTest` | Its Java snapshot had the default lease of a minute, and lay unused for longer at a load of 150 | It has the ten minutes of the test's native pin |
| `VoterChangesTest` | Its set-up handed the lead to a voter that the leader did not yet, or no longer, count as up and verified | The set-up asks again after that refusal alone |
| `AddressesTest` | At a load of 150, it did not make 1,000 puts and stats in turn within two minutes, after two such rounds. The log shows no stall: it grew by 970 entries in that time, and the leader took 76 ms to reach a majority | Unchanged |
| `AbandonedWriteTest` | A paused listener gave one answer too many, at a load of 180. The likely cause: `kill -STOP` returns before a process stops, as it did in 60 of 300 tries at that load. The failure did not record the answers | `ChildProcess.pause` waits for the stop. The test is unchanged |
| `SmallNodeTest` | A lone batch got 503 at a load of 180. Either its time ran out, or the voter still held budget for the crowd before it. The reply was not kept, and ten more crowded runs passed | Not traced. A failure now shows the node and the reply |
| `ProxyTest`'s health checks | By reading alone: a check may take 500 ms, and two misses take a listener out, so a second without a core is enough | Not reproduced in one run at a load of 120, and unchanged. A longer limit [would delay noticing a paused listener](proxy-overload.md#tried-and-left-out) |

## The cases

`testing/cases` had 13,227 lines that CI never ran. Each script was looked up in `bugs/`. One whose bug names a Java test was deleted, as were those that need nodes of 0.4.0.
Of the rest, we kept those for which the names of our tests show no equal. These judgements are model-labelled. Everything deleted, with the reports in `FINDS.md`, is in commit `d8d6d1de`.

| Case | What only it guards |
|---|---|
| `bad-sector-under-a-compaction` | A real EIO from ext4, under RocksDB's compaction |
| `callers-under-partitions` | A tenant's blobs, prefix streams, the proxy and the connector, while packets are dropped |
| `executors-on-a-versioned-bucket` | The connector in executors that are processes of their own |
| `pages-agree-under-faults` | Pages from old cursors and kept logs, at every node |
| `refused-batches` | More batches in flight than the leader takes, while voters fail |
| `voters-restored-from-different-backups` | The model's rule, on real restores |

`copies-equal-the-record` also had no equal: it checks exports, backups and undos against the writers' own record, through an upgrade with TLS. Moved from 0.4.0 to 0.5.0, it stopped at a load of over 140, where an emptied voter was not ready within 60 s.
That is not traced. A second run passed that step and 62 checks, and failed only where its undos were refused for lack of a migration. The case was deleted, since there was no time to port it and show that it is steady.

A case that never runs rots in silence. `pages-agree-under-faults` still held, with all its 870 puts refused for lack of a birth token. It now sends one, and fails unless every kind of write succeeded.

## Admitting jobs by the cores' real use

Jobs were first admitted by their recorded mean use alone. On a host that withheld 35% of the processors' time, that gave a load of 110 to 160, and two of the first 24 jobs failed by chance:
a voter that the leader had not heard, and a disk of 96 MiB that filled. Durations from a crowded run made it worse, since a stretched job seems to need fewer cores.

A job now also waits until its cores were under 65% busy for the last 3 s, with stolen time counted as busy. That gives up some of the 20 minutes for a run that passes.
`SmallDiskTest` takes the fault runs' own cores. It can still meet [the open bug](bugs/small-disk-at-full-speed.md).

## Details that the manual leaves out

These held for 0.6.0.

### Testing: cI

| Lane | What it runs |
|---|---|
| `build` | One build of this commit, and the earlier releases and tools that tests need |
| `lint` | The formatter, and the linters of Java, Python, shell and JavaScript |
| `verify`, `slow` | `mvn verify`, and each class's slow tests in a process of their own |
| `hadoop` | Hadoop's contract tests and Spark jobs on the connector. Java 17 must be the system's `java`. |
| `seeds`, `faults` | 4,000 simulated runs, and three fault runs on their own cores |
| `cases` | Each program in `testing/cases`, such as a real bad sector under a compaction |
| `product` | The release archive, the Helm chart, the Spark example and the Python package |

A failure stops no other job. The summary names each failed test, and its log in `target/ci/logs`. A run also fails unless every test class ran exactly once in its lane.
The longest jobs start first, by `.ci/durations`, in which a new class needs no entry.
