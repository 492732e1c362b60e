# Review of the last changes of 0.6.0

This is a model-labelled review of the commits after `7bdc70d98`, by a model that wrote none of them. It took under an hour, so most of it is reading. It found no lost data and no wrong answer, and two ways in which a crowd of empty listeners waits.

## Voters that answer but cannot send

Since [the work on crowds](mass-fill.md), an idle one-core listener leaves a crowd to the voters. It stopped doing so only when its checks went unanswered. But a voter can answer checks and still send next to nothing.

`SparingTest` has four idle one-core listeners, twelve empty ones, and a store of 672 MB. All times are simulated, with one seed.

| Rule | Every voter sends 100 kB/s | Every voter dies 6 s after the crowd comes |
|---|---|---|
| The earlier one: only a busy listener is spared, until its lag limit | All fill within 300 s | All fill within 300 s |
| Spared in any crowd, until 15 s without a check | Unfinished after 900 s. The voters would take two hours | Unfinished after 300 s |
| **The same, for ten minutes at most** | All fill within 900 s | Unfinished after 300 s |

The first row is the present code with those two conditions put back.

We chose a limit of time because a crowd that ends sooner then behaves exactly as it was measured. So this case is bounded, but still slower than it was: the test's first draft allowed 300 s, and it now allows the ten minutes more. A rule that compares the crowd's rate with the usual one should do better. It was not built, since it would change every fill just before the release.

The cost is that a sound fill of over ten minutes draws on idle one-core listeners again. Busy ones stay spared. We did not measure that.

## A crowd with no voter to copy from

The wait of 15 s had no test. Now the four listeners must offer nothing 13 s after the voters die, and all must offer at 17 s. With the earlier rule, that fails for idle and for busy listeners.

We expected the crowd to fill then. With idle listeners, nobody had asked them for a byte after 110 s. With busy ones, only some newcomers filled. The tree had fallen into pieces by then, and a listener's directory comes from its parent. The newcomers that we looked at filled if their piece had a store, and otherwise did not. Under the earlier rule they presumably began before the tree broke.

This is **not fixed**, and `SparingTest` expects the failure. No listener can answer a read without the voters, so the cost is only a later start of the copies. The model cannot restart a voter, so we did not see the crowd resume.

## What else was run

| What | Result |
|---|---|
| `mass_fill.py` on real processes, with the last change to the tree and the limit: 3 voters, 2 serving and 9 stuttering newcomers on four cores, 500,000 keys, 1,000 writes/s | All served within 75 s, with one copy each and no checkpoint given up. The two never stopped serving. They sent 2.1 copies, probably since nine starts on four cores are too spread out to show as a crowd. One run |
| The proxy's rule for escaped names, on all 262,143 choices of letters to escape in `continuation-token` | Each matches, as the first or a later parameter. This was Python's engine, and not HAProxy's |
| Three new tests that nobody had seen fail | `LimitedReadsTest` fails if forgotten deletions are ignored. `BudgetTest` and `RoomForEntriesTest` fail if the cut does nothing |
| The two floods of a 64 MiB listener, with G1 and the release's jars | It lived, once with plain G1 (74 s) and once with a node's own flags (239 s). That shows little, since the serial collector died in only one run of four |

## What was only read

- **A kept checkpoint.** `Stake` only delays a change of checkpoint. Every poll still drops a download that the log does not follow, before the stake is asked. The wait ends after the time that the copied bytes took, or 4 s after the last sign of a holder. The changes do not touch the checks of a source's history.
- **The tree.** A listener shuns a filling parent only when it moves by choice, so one without a parent can always attach.
- **A store's renewal.** It names the version that it read, and changes that version, so it cannot succeed twice or pass a later write. The store sends none for a conditional put. Under a known id the leader still requires that only the version and time change. `isRenewal` is false for other writes because `if_version` has presence in the schema.
- **Tenants' pins.** A node hides a deleted bucket only once it has applied the deletion. So a listener that is behind can still show it through another's pin, to a tenant that has just been given the name and knows the pin's id. We did not try that.
- **A heavy write beside pins.** Its new wait cannot be prolonged by new pins, since a view leaves out an empty buffer and nothing else writes meanwhile.
- **Several merges at once**: only `Commits`, `Claim` and the planning in `Maintenance`. Also the survey of revocations, the dismissal of a namesake, and Ledgerview's incomplete periods. Nothing was found.

## Changed tests

| Test | Verdict |
|---|---|
| `FloodsTest` | Its two floods had to pass, but with more room than they had failed with: `-Xmn8m`, fewer jars and a fresh process. One repeat then failed, and the file is again as it was |
| `ForwardingTest` | One answer changed from 400 to a listener's 200, as intended, and two more spellings must be refused. The assertions on HTTP/2 are the same, but run with `h2` put first. So **nothing tests HTTP/2 through the proxy as it is shipped** |
| `FillStudy` | Its mean of copies leaves out listeners that served before. No older assertion on it has any |
| `AgainstRocksDbTest`, `DeepStoreTest`, `WriteWeightTest`, `ApplyThreadTest`, `RightsTest` | The older cases are unchanged |
| `StoreContractTest`, `VersionRaces`, the simulator's puts, Spark's faults | They check more, or have more kinds of input |
| The recorded histories | Only the setting of the mark is now repeated after a 503 |

The new tests of the model are seeded. `HelpersTest` counts overlapping merges only where it takes the steps itself, and on real threads asserts only what must always hold. We saw no other new test that could fail by chance, but repeated none.
