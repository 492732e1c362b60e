# Known faults without a case

A model-written reading of 0.2.0 listed 99 known faults, limits and eased tests. Most now have [a bug's file](bugs/README.md), a line in the README, or a place in another entry.
These are the rest, and those whose entry does not say how they ended. None has a test that is expected to fail. The runs were model-run, on one shared machine.

## Seen, with no cause found

| Fault | What is known |
|---|---|
| [The `engines` workload has a p99 of 89 to 146 ms](ten-minutes-and-the-peer.md#engines), and [peak writes fell by a third](ten-minutes-and-the-peer.md#the-peer), at `9f3dcef1` | Unexplained. Neither was timed beside 0.3.0 |
| In `OldNodesTest`, a new mirror once stayed at index 4 beside nodes of 0.3.0 | No log was kept. It did not show in 38 runs on a busy machine, nor in 39 takeovers from a mirror of 0.3.0 that was stopped just after its start. A reading of the mirror's loop found no cause |
| A lone voter became unreachable twice during a bulk load, at `8668255` | It did not show on 0.2.0: a lone voter that loaded 40 million shuffled keys answered every probe within 0.2 s |
| [Three of 200 listeners that joined at once](fifty-million-on-machines.md) stood at 48% of their copy | It did not show on 0.2.0 with 14 listeners, under writes, kills and pauses: all filled in 37 to 47 s, three times. [A crawling source](bugs/copy-crawls-behind-delays.md) would fit, but was not shown to be the cause |
| Stalls of [some generators' writes for half a second](slow-reads.md#the-stalls-of-450-to-510-ms-on-separate-machines), of [generators for up to 15 s](separate-machines.md), and of [a listener's reads for 2.4 s](sick-voters.md) | Unexplained. All three were of 0.1.0 |
| Leaders gave way unprovoked: at 300 nodes, in a bulk load, and three times or more on one machine | Unexplained. That machine's write p99 was 130 to 400 ms, where its successor had 20 |
| [Five in six JSON calls had no answer](fifty-million-on-machines.md) in one history | Unexplained. Missing names in a certificate are suspected |
| Write p99 was once 1.9 s while an archive copied its base | It did not show in one run at `2f4eb440`, with 8 million keys and 20,000 writes/s. The slowest write took 35 ms during the 41 s of the copy, and 21 ms in the 20 s before the archiver started. That namespace fits in memory, so a copy that competes for the disk is untried. Bases are still [not paced](archive.md#bases), since a slower copy is likelier to [lose its pin](bugs/long-scan-starts-again.md) |

## Open, with no deterministic test

| Fault | Why it has none |
|---|---|
| [A restarted one-core listener takes up to a minute to serve](bugs/restarted-small-listener-is-slow-to-serve.md) | The time goes to the compilers, replay and merges that share one core. The simulator has no processors, and a limit in seconds on real processes would pass or fail with the machine |

## Probably fixed, and not shown to be

| Fault | What is known |
|---|---|
| [A voter's native memory crept](bugs/native-memory-creeps.md) to its cap in 0.1.0 | Both remedies are still in the launcher. After 16 GB of compaction, memory was at worst 1.07 times what the indexes explain. Neither remedy was measured alone, and no run has reached the target's 30 GB |
| A bulk load of 187,000 keys/s [left the archiver 40 s behind](archive.md#compression) | One run at `2f4eb440` loaded 8 million keys at about 140,000 a second, with a voter, a listener, the archiver and the generator on four cores. The lag peaked at 5.0 s, which is the target, and was under 1 s at the end. Nothing slows a load for the archiver, so a faster or longer one may outrun it. The meter [now waits](bugs/billing-gap-is-never-filled.md) while an archive advances: `GapsTest.anArchiveThatIsBehindIsWaitedForWhileItAdvances` |
| [Java calls never ended](overload.md#calls-that-never-ended), under memory pressure or in an idle client | The causes were inferred from the code, and `StuckClientTest` covers them. The idle hang was never reproduced |
| [Four seeds never recovered](simulator.md) after a change of voters | Each cause has a fix and a test. Any other change moves every seed, so a pass of those seeds today proves nothing |
| `FreshnessTest` once found a voter where it expected a listener | The cause was inferred, and it has not recurred. The test now reads at all four listeners |

[A surge at small listeners, and a restart of all listeners](bugs/small-listeners-do-not-recover-from-a-surge.md), both recovered when tried on 0.2.0. The first refused no read from 5 s after the surge.
In the second 538,000 reads failed, and the slowest write took 418 ms. The missing refusal remains.

## Mended, with no other entry

- No fixture held a folder of format level 2. `FixtureTest` now opens those of 0.2.0.
- `GrowthTest` changed twice with the rules, and lost a case on the way. The case was restored before 0.2.0.

## Limits that the manual states

No fix was built for these.

| Limit | Where |
|---|---|
| Two voters cannot go to one unless both are up. The one that stays cannot tell a dead voter from one that has gone on alone, so it is left as an outage | [The runbook](../docs/operations/runbook.md), and [the roll call](roll-call.md) |
| A voter whose memory is restored from a snapshot repeats itself under a start id that still counts | [Assumptions](../docs/concepts/guarantees.md#assumptions) |
| A sole voter follows its own clock. With two voters up, two faults can hold the log's time back, or [move it ahead](review-of-speed-and-quorum-changes.md) | [The log's time](../docs/concepts/time.md) |
| Tokens and S3 keys never expire, and nothing on disk is encrypted | [Credentials](../docs/operations/credentials.md) |
| A new cluster whose voters were all started without `--create` never serves | [Deploying](../docs/operations/deploying.md) |
| A reader's open transaction lets SQLite's log grow | [Ledgerview](../docs/guides/ledgerview.md) |
| CreateBucket's region is ignored, and checksums are checked but not stored. Fourteen of ceph/s3-tests neither pass nor get a 501 | [S3](s3-requests.md#cephs3-tests) |
| A backup of version 1 ends with a count of objects, and has no digest to prove it complete | [Formats](../docs/reference/formats.md) |

## A voter that was not ready for 90 s

In the set-up of a test on four crowded cores, a voter was not ready for 90 s while eight listeners started. No log was kept. That test passes every link through a proxy in Python, which then has 700 threads. We ran the set-up again, once each:

| Busy loops on the four cores | Links | What the voters did |
|---|---|---|
| 24, and 40, in the proxy's scheduling group | Through the proxy | The leader handed over. One voter was not ready for up to 6 s, and a link was silent for 4 s |
| 40, the same | Direct | Nothing, for 60 s |
| 60, each in a group of its own | Through the proxy | None was ready within 90 s of its start |
| The same | Direct | Each had 6% of a core, listened after 55 s, and was verified after 82 s |

After the runs with 40, every node was ready and took a write within 2 s of the loops' end. So we found no state that lasts. The likely causes are the starved proxy and the JVM's start, and not the listeners.
