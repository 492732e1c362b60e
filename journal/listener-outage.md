# Losing every listener, and a long surge

## The problem

When [twenty listeners were killed and restarted](twenty-listeners.md#every-listener-is-killed), 5.3 million reads failed at 400,000 a second, and 515,000 at 150,000. The client had three faults:

1. Followers served only while no listener could, so the first cold listener got every read.
2. That listener then counted as overloaded, so the client shed the backlog that it had kept through the outage.
3. An overloaded client does not search, so it learned of further listeners only every 2 s.

## The decision

`ListenerShortage` counts a client's listeners. A shortage begins when half of them have been away for a second, and ends 30 s after most are back. Listeners that the directory has omitted for ten minutes are no longer missed.
In a shortage, a follower takes a read if the listener already owes as many as it answers in 50 ms. Followers keep their limit of about 64 reads, and the leader takes no overflow.
For 10 s after each return, the client sheds nothing, and searches while reads wait.

We rejected two simpler rules on paper. Always overflowing would let any surge slow the writes, as [it once did](overload.md). Overflowing only after a total loss would leave one surviving listener worse than none.
Our first count would have kept a small client in a shortage for good, because it never dials most listeners again. A failure now counts for only 5 s after the last try.

## Results

`ListenerOutageTest` runs the real client in virtual time, with twenty listeners.

| Model | Reads | Failed before | After | p99 before; after, ms |
|---|---|---|---|---|
| All restart, and followers can bear the load | 85,000 | 15,810 | 0 | 1,374; 53 |
| The same at 1.5 times what followers can bear | 153,000 | 41,926 | 0 | 2,176; 2,646 |
| One listener survives | 200,000 | 119,234 | 0 | 1,109; 755 |

With real processes and TLS, three voters shared two cores, two listeners one, and the generator had the fourth. `machines.py outage` killed both listeners, and started them 5 and 10 s later. There were 200,000 keys and 500 writes/s.
Only the client differed. One run of 38 s each:

| Reads/s | Failed before | After | Slowest read after | Write p99 before; after, ms |
|---|---|---|---|---|
| 15,000 | 10,177 | 0 | 496 ms | 16; 14 |
| 20,000 | 23,291 | 0 | 387 ms | 14; 11 |

By a slip, the old client's kill at 15,000 came 8 s early, in its warm-up. A first run of the old client, with four listeners on the one core and followers that had never read, failed 521,062 reads.
About half of those ran out of time before any listener was back. We did not repeat it with the new client, and did not time the three changes apart.

**The fix cannot save reads that the followers have no capacity for.** On the separate machines they answered at most 296,000 of 400,000 a second. The rest fail once a client's queue is full or their time is up.

## The voters' pacing stays

`ReadAllowance` never acted on those machines, so we built a node without it, and expected to delete it. Three freshly started voters with no listener took 2,000 writes/s from one generator, and reads from another.

| Voters' cores; reads offered | Pacing | Write p99, ms | Writes failed | Reads answered a second |
|---|---|---|---|---|
| Two; 60,000/s | With | 115 | 0 | 24,530 |
| | Without | 91 | 0 | 10,386 |
| One; 40,000/s, two runs | With | 2,179; 4,653 | 0; 0 | 1,448; 3,981 |
| | Without | 4,112; over the limit | 0; **11,651, or 58%** | 3,123; 1,647 |

In the first pair the generator was the limit, so its reads say little. We abandoned a pair with 200 clients for the same reason. In the others the voters were starved, and the only run that failed writes had no pacing.
That is thin evidence, since the runs vary twofold. But followers now get reads in more cases, and pacing delays no read until commits take 250 ms. So it stays.

## The long surge

`testing/bench/surge.py` finds a listener's peak, and offers four times that for 30 s, with two thirds of the peak before and after. The target names 20 s, but 0.3.0's generator has only this shape.
We had four cores, one voter, 200,000 keys and 5,000 writes/s. One run each:

| Build; the listener's processor | Peak | Answers against it | p99 normal again after | Failed after the surge |
|---|---|---|---|---|
| 0.4.0; a whole core | 457,000 | 0.32 | 4 s | 893,917 |
| 0.4.0; about 0.36 of a core, beside a busy loop | 165,000 | **0.88** | **1 s** | 4,172, all in the first second |
| 0.3.0; the same | 60,000 | 1.01 | 2 s | 9,373 |

The first row measures the generator, which fell seconds behind its 1.8 million reads a second while the listener was half idle. It does show that a client whose own cores are full gets fewer answers.
The search takes steps of 1.5 times, so it can understate a peak by a third. That may flatter 0.3.0, which answered only 18,000 a second in its next step.

## Followers that are slow for other reasons

On crowded cores, an outage of four listeners at 4,000 reads/s failed 472 reads, and the voters answered only 740 a second. The last errors were refusals by restarted listeners, so we guessed that reads circled among those.
`ScriptedCluster` shows otherwise. One client read at that rate for 13 s, while the listeners refused, after 1, 200 or 1,000 ms:

| Two followers answer every | They answer a second | Refusals, of 52,000 reads | Failed reads |
|---|---|---|---|
| 1 ms | 4,000 | 80 to 440 | 0 |
| 100 ms | About 2,560 | 556 to 942 | 5,177 to 10,385 |
| 300 ms | About 850 | 555 to 944 | About 25,000 |

The limit is the client's: a follower that answers over 50 ms late may owe it little more than 64 reads. The client cannot tell whether its own reads are the cause, and commits need that follower, so the limit stays. The real run was not repeated.
