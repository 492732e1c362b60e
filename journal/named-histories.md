# Programs name the history that they expect

## The problem

Four bugs had one cause: a program trusted whichever history answered first. They were [another cluster at the seeds](bugs/write-reaches-another-cluster.md), [an earlier restore](bugs/old-cluster-among-the-seeds.md),
[a mistaken founding](bugs/bootstrap-founds-a-lost-cluster.md) and [a reader that resumes](bugs/resumed-reader-is-sent-to-another-history.md). Each fix had added a guess with a time limit.

## Where the name goes

Only the last option was built, and nothing was timed.

| Option | Verdict |
|---|---|
| In the credentials | Two restores can share them, and a cluster without TLS has none |
| Chosen by `init` | A second founding from the same files would have the same name |
| An option of its own | The connector, the examples, the units and the chart would each need a setting, and an old program would ignore a variable |
| A word among the seeds | Chosen. Whatever passes seeds on takes it unchanged, and an old program refuses it as a bad address |

A client judges each greeting by the name, and every request carries it, so the node refuses too. A listener's `HistoryFence` drops other histories' messages and checkpoints. The wire format is unchanged.

## Bare seeds

A mirror or archiver with a stored history now connects as if its seeds named that. `SeedConflict`, `SeedConflictWatch`, and Ledgerview's second run after a foreign seed are gone.

| Rule for a new mirror or archiver | Verdict |
|---|---|
| Require a name | It would break every documented command, and the chart's first install |
| Wait for every seed | One dead seed would stop billing |
| Wait a second, as clients do | A restart while the right leader is down takes the other history |
| A majority holds it, and no seed serves another | Chosen, in `SeedVote`. With two seeds and one down, the program waits and asks for a name |

`SeedComparison` stays for clients with bare seeds. Without it, 23 of 24 puts went to another cluster at a reused seed. A majority rule there would stop a job that has two seeds and has lost one.
[Bare seeds](bare-seeds.md) has the later rules for clients and empty listeners.

## A reader that resumes

Routing now seeks the history of a call when the call starts, and not once it is served. The first design gave such a history up only when every seed had another. A consumer with one dead seed would then never have heard that its cluster was created again.
So a history that was never met is given up once every seed was tried, and most have another that has a leader.

## `up` and the chart

`up` starts Ledgerview after the nodes, with named seeds, and writes the name into each listener's `node.json`. Holding the listeners back too was rejected on paper, since voters can need a listener's evidence to start.
The chart cannot know the name at its install. Leaving out listeners and billing until then would delete them from existing releases, so `helm upgrade` fails without a name instead.

## On the real programs

A run with TLS, two clusters and two restores from one set of files found no write or read in the wrong history, and four other faults. `TwoHistoriesAmongSeedsTest` now has each.

- A named listener that greeted the other restore's `voter-1` first refused its own as a second process, and stayed down. A voter of another history now gives up its place.
- That voter could also raise an empty listener's format level.
- `status` with a bare seed of each restore showed one sound cluster, since it told nodes apart by id. It now refuses.
- `seeds` ignored the name among two histories, and asked for one.

## Tests

`NamedHistoryTest` has 200 seeds of clients among an earlier restore, another cluster and an empty node. `NamedListenerTest` and `SeedVoteTest` are seeded too, and every second listener of the simulator names its history.
The first form of `NamedHistoryTest` failed in 49 seeds because it expected `UNAVAILABLE` for a write on a connection that had just been reset. That write is rightly in doubt, so the test now lets the reset arrive.

## Details that the manual leaves out

These held for 0.6.0.

### Histories: naming a history

A new client or empty listener first asks all its bare seeds, at up to ten addresses of each name, and waits a second for a silent one (a client waits 100 ms once most have answered). If they disagree, the client gives `INVALID_ARGUMENT` and the listener copies nothing. Only a minority that is left over from a history without a leader is ignored.

### Histories: when all voters go back to old disks

To delete it before the copy, for lack of space, it also needs a fresh answer from a majority of the voters.
