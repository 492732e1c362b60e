# Review of changed tests

A model-labelled review, independent of the tests' author. It compares each test with its form in 0.2.0 (971667d1), or with its first form if it is newer.

## Changed tests

| Test | Verdict |
|---|---|
| `Auditor` | Stricter. A refused export must name the gap, and a missing base is no longer excused |
| `ExactPeriods` | An incomplete period may become exact once, with good cause. It could also show before its closing entry: **made strict again** |
| `PinWatcher` | New, and it can fail. A fault run with an archiver that drops its first base failed with "there is no base at index 6". **`PinWatcherTest` added.** It excuses a pin whose node does not answer in 3 s, or that the archiver released first |
| `ArchiverCrashTest` | Stricter: each crash is resumed with and without pins, and files are compared one by one. An unnamed block may stay, since copies need it |
| Ledgerview's `FaultTest` | Same rates and assertions, but reads now pass through the client's routing, which took over the search for a log. Without that search it fails, as the 0.2.0 form now does: 14 builds, not 4 |
| `ForwarderTest`, `BackgroundSendRateTest` | Only additions |
| `ColdLogTest` | As strict or stricter. The age test moved its dates, because age now counts from a start |
| `ReturningListenerTest` | Stricter: a smaller log, and no longer expected to fail |
| `SmallDiskTest` | The old tests are as strict. The new one at full speed skips when its bound is missed, so that bound [guards nothing](bugs/small-disk-at-full-speed.md) |
| `LoopReaderTest`, `PinAndScanTest` | As strict. Their numbers follow a smaller page and a new price for rows |
| `LargePayloadTest` | It had come to accept any head up to the product's own constant. **It now checks the exact bytes** |
| `UpgradeRefusalTest` | Its tries were not single, since `withoutRetries()` applies only to reads. So it [still raced its deadline](bugs/upgrade-test-races-its-deadline.md). **Mended**, and a second reader found the new form as strict |

## Fixes taken out

| Taken out | Result |
|---|---|
| 52a40aa8: the steady clock, the check of the locked folder, the check for an archive that has appeared | `ArchiverTest` fails for each |
| 914090b8: a blank voter is always lost, or never | `VoterOfAnotherHistoryTest` fails for each |
| 914090b8: a blank voter's former start ids | That class passed. **Test added** |
| db0c185c: the refusal | `TlsAccessTest` fails |
| db0c185c: the node's own answer on the time | `TlsAccessTest` fakes it. **`OverlapClockTest` added** |
| `Forwarder`: naming the history, refusing another, keeping to the session's, the clock of the age | `ForwarderTest` fails for each |
| `Forwarder`: the history in a reply, and a session that its node has left behind | That class passed. **Test added** |
| `Presence`: an error is not absence | `PresenceTest` fails |
| `WholeFile`: the second look, and not replacing unasked | `WholeFileTest` fails for each. Its expected failure is at the right assertion |
| `WholeFile`: the mode and the link | `NodeConfigTest` fails for each |
| `upgrade`: counting an unreachable voter | `UpgradeRefusalTest` fails: the level is raised |
| `upgrade`: the leader's confirmation | `UpgradeRefusalTest` passed, and `StalledVotersTest` fails |

## Adapted cases

The hunks of `testing/cases/adapted.patch` were judged by reading, and one original was run. A pass of a case that is narrower or looser does not show that the original's bug is gone.

| Hunks | Verdict |
|---|---|
| `cursor` for `afterIndex`, ` whole`, `--not-leaked`, a level of at least 2, the manual's copy command, the index of cases | As strict |
| `leaders-clock-stretches-overlap` | As strict: only a refusal that names the cause leads to a second try |
| `listener-overwrites-last-copy` | As strict: deleting the watermark lets the voter go back, as it did |
| `node-exits-on-disk-fault-with-bad-adopted-file` | As strict. It looked for `shim.c` outside the cases' folder, which has been mended |
| `restored-founder-forks-log`, `removed-founder-serves-second-cluster` | Looser. Growth from one voter is always refused without `--no-old-images`, so both pass before their fault |
| `revoked-listeners-folder-still-writes` | Narrower. It checks that a plain revocation is refused, and then does what its control does. `--not-leaked` is not tried |
| `trust-disk-on-older-copy-loses-writes` | Easier, by a wait of 6 s. It is an addition, and the original stays |
| `level-1-removed-voter-revives-old-log` | Narrower: 0.1.0 makes the removal. It is no longer needed, since the original case runs again, and holds. The hunk has been dropped |
| `usage-shows-totals-beyond-the-log` | Looser. The voter is created again, so the history differs too, and any failure passes. It has been replaced by one that only deletes the watermark too, which shows at 0.2.0 and holds now |
| `writes/rig.py` | Narrower by default: the voter runs 0.2.0, and only `one-batch-blocks-json-changes-for-good` upgrades it. The other four need a second run with `WRITER=new` |
| `large-entry-never-crosses-slow-link` | Half the entry on half the link, with the same 5 s and the same ratio of bytes. As strict for the listener |
| `bare-index-goes-on-in-restored-log` | As strict: it shows at 0.2.0, and holds now. A sole voter now saves its watermark before it acknowledges, and refused the old copy. Deleting the watermark lets it go back, as it did |
| `proxy-listing-skips-keys-when-listeners-go-unready` | As strict: it shows at 0.2.0 without the step `update-bucket`, which that lacks, and holds now. HeadBucket now always goes to Quarry, so a listing's first page shows which side answers. The fault, the waits and the check are the same |
| `one-tenant-stalls-the-proxys-shared-connections` | As strict: it shows at 0.4.0, and holds now. Only the request that opens each connection differs |
| `one-batch-kills-small-listeners` | As strict. It gains options that are off by default |
