# Fast failover without false elections

## Problem

Writes should resume within 0.5 s when a leader is paused or cut off, and much sooner when it dies. That leaves an
election timeout of about 0.3 s, and no time for a split vote. Yet a timeout that short invites false elections on a
loaded machine.

## Decisions

**Followers campaign by rank, not at random.** After six missed heartbeats, or at once when a connection closes, the
voter after the leader in the membership goes first, and the others follow 25 ms apart. The usual random timeout was
built too, with the same 100 ms spread (216cba5). Simulated, five voters under load, 2,000 seeds for each row, from the
fault until a new leader decides writes:

| One-way delay, sync | Fault | Order | Median | p99 | Over 0.5 s | Needed a second election |
|---|---|---|---|---|---|---|
| 0.5-1 ms, 2 ms | Killed | Rank | 20 ms | 55 ms | 0 | 1 |
| | | Random | 40 ms | 100 ms | 0 | 11 |
| | Paused | Rank | 305 ms | 335 ms | 0 | 0 |
| | | Random | 320 ms | 390 ms | 5 | 9 |
| 4-8 ms, 10 ms | Killed | Rank | 95 ms | 290 ms | 0 | 7 |
| | | Random | 115 ms | 385 ms | 0 | 93 |
| | Paused | Rank | 380 ms | 520 ms | 23 | 5 |
| | | Random | 395 ms | 665 ms | 115 | 99 |

Rank wins everywhere. Chance still sets the order when there is no leader to count from, and after a failed election.

**A candidate asks while its own vote is being saved.** That takes one sync out of an election, and halves the window
for a split. It leads only once the save is done. A crash could then let it try the same term twice, so each vote names
a random campaign id.

**Timers count only the time that the thread was awake.** Between two polls they advance by 75 ms at most. When a whole
machine stalls, each follower therefore listens before it blames the leader. With the plain clock, a pause of every
voter at once causes an election ([guards.md](guards.md)).

**Heartbeats have their own connection, and their answers wait for no log sync.** So neither a backlog of entries nor a
slow log looks like a dead peer.

**Pre-votes have no rounds.** A grant counts for 250 ms from its arrival. Rounds were rejected on paper: any fixed round
either retries too slowly after a closed connection, or ends before the answers come on a slow link.

**A leader waits a full second before it gives up.** Followers that lose it do not wait for that, so haste would buy
only false step-downs.

## A gap that reading found

At first a leader gave way only when a sync of its log hung. A disk can also hang under an apply, or under the reads that
decide a write. Then nothing reaches the log, no sync is outstanding, and the leader keeps its place while no write
completes. It then also handed over when it had work and had applied nothing for 2 s (c602f6a).
[One rule on measured service](sick-voters.md) has since replaced both.
