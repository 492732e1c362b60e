# One admission for writes

**Problem.** Memory was bounded at every stage of a write, and waiting time at none. Four collapses followed: [writes that all left too late](bugs/overloaded-writes-all-leave-too-late.md), [a flood that unseated leaders](bugs/flood-of-batches-unseats-leaders.md), [a starved store](bugs/overloaded-leader-starves-its-store.md), and [a job that outran the listeners](bugs/bulk-job-outruns-the-listeners.md).

**Aim.** At three times the peak for 30 s: 80% of the peak done, at most one change of leader, and all normal within one timeout, with no lower peak.

## Results

These ran once each on a shared machine, where rates vary twofold. Three voters shared two to four cores.

| Load | Before | After |
|---|---|---|
| Twice the peak, with a timeout of 3 s: share of the peak done; failures in doubt | 40%; 81,916 of 87,865 | 106%; 2 of 103,516 |
| 100,000 batches in flight: rise of the term; share of the peak done | 3; 16% | 0; over 100% |
| 20,000 puts in flight at one-core voters: handovers in 155 s; slowest put | 2; 4.2 s | 0; 1.4 s |

A second run of the three held too: 137% with no failure in doubt, no rise of the term, and no handover.
At three times the peak for 30 s, batches got 104% and then 135% of it done, and single puts 128% and 220%. The leader stayed, and no call failed from 3 s afterwards.

**The peak itself was not compared on an idle machine.** A share of over 100% only shows that the compiler was still at work when the peak was measured.

In mixed releases, four clients offered about 2.6 times the peak with the default timeout, beside one that sent 50 puts a second. No checked read was wrong. In each pair, a doubled second and a killed leader at 0.4 of the peak failed no call.

| Client; leader | Share of the peak done; median latency | The modest client: failures; median latency |
|---|---|---|
| New; new | 93%; 1.3 s | 0; 86 ms |
| 0.6.0; new | 83%; 8.5 s | 0; 72 ms |
| New; 0.6.0 | 85%; 3.1 s | 4; 1.7 s |

Over JSON and S3, 8,000 connections with 30 keys in each write got no less done than 200 did, and none failed. The forwarding nodes were probably the limit there, not the leader.
With 12,000 connections at one-core nodes, JSON kept about its rate too, but another credential's writes waited 2 s. A node's loops [take connections in turn, not credentials](bugs/processor-shared-by-connection.md).

## The leader

Writes wait in one place, in a line for each credential. The lines hold what the leader has lately done in 300 ms, and the pipeline may be behind by 100 ms. Without the second limit the backlog would only move into the pipeline, where no order can be chosen.

| Option | Verdict |
|---|---|
| A fixed limit in flight | [Tried before](five-times-the-writes.md). A small one costs the peak, and a large one is seconds on a slow machine. |
| Stop reading a full connection | Not built. A node's own connection carries every credential's writes, and nobody sees how long bytes wait in a socket. |
| Refuse by the age of the oldest write alone | Not built. It refuses everything until the line is nearly empty. It remains as the rule for a line that stands still. |
| Count every unretired key against the pipeline | Not built. One slow read keeps all later writes unretired, and would stop the others. |
| Drop late writes on arrival | Not built. A late retry is owed its first outcome, which only the decider knows. New clients send few such writes. |

## The client

Each caller's ordinary writes have a window, and so do its bulk ones. A refusal for load cuts the window to what the leader still owes. An answer that takes a third of the call's time cuts it in proportion, which is all that an old leader shows.

What to do with the writes that cannot all be served was decided by arithmetic, and only the last option was built.

| Option | Verdict |
|---|---|
| Keep the order, and fail those with too little time | Every success then takes most of its timeout. After a surge, at 0.7 of the peak, the queue needs about 26 s to empty. |
| Keep the order, and allow only a short wait once the queue grows, as for reads | A caller with a deep, fixed pipeline replaces each failure at once, so the shedding never ends. |
| Keep the order until a write is hopeless, and then send the newest first | Nothing fails that order would have saved, and new calls are quick as soon as the surge ends. |

At first a hopeless write stayed queued until its deadline. A long collection in the caller's process then let the watchdog end it, which reports a doubt: 8% of the failures. It now fails at once.

## The store

We expected the limit on the pipeline to end the handovers, since it follows the apply step. **It did not:** there were still two in 155 s. The apply step is quick until the store's debt is full, and then stalls for seconds.
So ordinary writes also slow down with the store's backlog, and the time that they give up goes to the store's threads. With that there was no handover, and the rate was no lower.

A higher priority for those threads was not tried. It would cost every burst, and a thread's priority cannot be raised again without privileges.

## The listeners

A listener's applied index is of little use at the leader, since a report's age looks like lag. So each listener reports how long its oldest answered check has waited for the apply step.

Reports are late, and a job at three times a listener's rate adds two seconds of lag in each second. So the leader also learns the rate that they bear: 0.7 of the recent one when the lag grows, and a tenth more in each second while they keep up.
In `BulkPaceTest`'s model that keeps over three quarters of the listeners' rate, with a lag under 0.4 s.
