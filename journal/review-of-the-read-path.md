# Review of the last changes to the read path

This review is model-labelled, and independent of the code's author. It covers the handshake loops, clients' waits for connections, the pacing of a voter's reads, quiet readers, pinned lists that jump,
the listener store's overlapped lookups and kept pages, the tick, reads that step aside, and kept ranges. It found no lost data, no wrong answer and no stale read. The machine's load was 90 to 140.

## What failed

| Failure | Cause | Change |
|---|---|---|
| With TLS, a running client's read failed after 5 s when its two listeners were paused. It had taken 1 s | Its connections had closed as idle, and each new one got the 5 s that are meant for a starting fleet. The scripted nodes had no TLS, so no test of failover saw this | Only a client that has had no answer yet waits that long |
| A node that was cut off was dialled again every 10 s, and not every 3 s | Every greeting got 10 s, even if no machine had taken the connection. Only a new dial looks up a name again | A node that has been reached before gets 3 s, unless its machine has taken the connection for TLS |
| Voters held reads back for commits that were 5 ms slower | See below | The margin is 250 ms |

Each has a test that failed before its change.

## Could the voters have borne the reads?

[The first runs](many-clients.md#losing-and-restarting-every-listener) lost 3,303 reads with pacing, and none without. We repeated them with the same load and cores, varied only the margin in `ReadAllowance`,
and logged each of its periods. Each row is one run. The first two had no log, and the first was of an earlier build.

| Margin | Periods paced, of about 285 without listeners | Reads answered in those 10 s | Write p99, first 3 s; next 7 s | Reads failed after the restart |
|---|---|---|---|---|
| 5 ms | | 188,228 | 651; 53 ms | 0 |
| 50 ms | | 113,249 | 460; 53 ms | 18,053 |
| No pacing | 0 | 109,976 | 355; 230 ms | 0 |
| 50 ms | 33 | 97,396 | 460; 81 ms | 23,972 |
| 5 ms | 90 | 135,179 | 163; 48 ms | 14,158 |
| 250 ms | 2 | 90,909 | 502; 149 ms | 3,221 |

No write failed in any run, so the voters bear these reads unpaced. But **these runs do not show that pacing caused the failures, or that the new margin ends them.** The voters' two cores were 97% busy even in the calm before,
and what they answered varied twofold, whatever the margin. Of the 200,000 reads offered, the rest waited in the clients, and ran out of time if the listeners were slow to take over.
The 14,158 were shed by clients 15 s after the restart, with the listeners' one core full and no voter pacing. In the logged run at 50 ms, some reads did end on a pacing voter's refusal.

Our first guess, 50 ms, still paced voters whose writes were all succeeding. The margin is now as long as a read may wait, so that no read is refused to save a write less than that.
The price is the gain that pacing had in writes' tails, which was about half. It remains as a guard against commits that nearly stop. [On separate machines](twenty-listeners.md#every-listener-is-killed), the reads failed without any sign of pacing.

`ReadAllowanceTest` took commits of 50 ms for harm, and now takes 300 ms. Its slower disk gets 30 s and not 10, since that test's periods last as long as its commits.

## What held

- `DeletedRangesTest` is as strict as before. Half of its random views are now pins, and one setup waits until counting has ended. It fails if a pin takes a later index for its own.
  It has only a model of RocksDB, so `PinnedListsTest` now checks pins on the real store, and fails on the same planted bug.
- A kept page or a known bucket serves only views of the same buffer. The writer marks a folder before it publishes the view, and a racing later mark only costs a merge.
- `KeyTable` now filters lookups by half of the hash, and never leaves out a key that it holds. A delete is skipped only if its leaf has not changed since the view.
- Paced reads and those that step aside go on through `Call.resume`, which checks lag and rights again.
- `LogSearch` gives a node up only after the whole wait, as before.

## Runs

The fault runs had three voters and 2,000 operations a second, on four cores that the simulator shared.

| Run | Result |
|---|---|
| `faults run`, seed 776398456, 5 faults, before the changes | Passed |
| `secure.sh`, 70 s, in which all nodes were killed and a voter emptied, before the changes | Passed |
| `faults run --large --ranges`, seed 648024772, 8 faults, with a margin of 50 ms | Passed |
| The simulator, seeds 770,000 to 770,999, with a margin of 50 ms | Passed |
| `secure.sh`, 70 s, with a pause and two emptied disks, after all changes | Passed |
| The simulator, 4,000 seeds from 780,000, after all changes | Passed |
