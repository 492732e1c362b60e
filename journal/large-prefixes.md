# Reading a large prefix

## The problem

Planning a table of a million files took a chain of 1,000 requests, and a Hadoop glob over 2,000 partitions took 2,101. A client could cut a table only at
its folders, so a flat table could not be read in parallel. Totals and patterns needed every key at the client.

## Split points

| Option | Why it lost, or won |
|---|---|
| The runs' root keys and RocksDB's file ends, as for the whole namespace | Not built. They are a hundred pages or a whole file apart, and miss the write buffer |
| The listener's three tiers of landmarks | Not built. Voters would need a second algorithm |
| Bisect the key space by weight | Not built. It takes eight probes for each byte that keys share, and cursors cannot move backwards to shorten that |
| **Descend the keys as a trie, by weight** | A store needs only `weigh(from, to)`. A step bisects the shared length and then one byte, so long common parts cost nothing. Splits are real keys of the prefix, so a tenant learns nothing else |

A listener's weights are the row counts that it already keeps to jump over deletes. A voter's are RocksDB's size estimates. Up to 4,096 keys are simply read.

| A million keys | 8 ranges | Their sizes | 64 ranges | Their sizes |
|---|---|---|---|---|
| Listener, one flat folder | 2.2 ms | 121,693 to 128,853 | 7.4 ms | 14,755 to 16,550 |
| Listener, 10,000 partitions | 3.5 ms | 120,000 to 130,000 | 18 ms | 15,000 to 16,000 |
| Voter, 10,000 partitions, just loaded | 5.5 ms | 80,000 to 136,000 | 26 ms | 4,767 to 18,000 |

## Globs

`java.util.regex` backtracks, so `*1*1*1...` has no bound. RE2/J is linear but cannot say where the next match may start. dk.brics builds the whole
deterministic automaton, which for `*1` and 400 wildcards has 2^400 states. None was tried. `Glob` is a linear nondeterministic automaton, and `GlobMatcher`
determinizes it lazily. Each new state is charged to the page's budget, so a hostile pattern only shortens its own pages.

At a dead state the matcher backs up to the last character that could be higher, and the cursor seeks there.

For `*abc*` over keys that end in a UUID, the matcher was half of the profile. Its cost is taken as the listener's CPU beyond that of a time filter over the same keys, in three or four turns:

| Matcher | Nanoseconds a key |
|---|---|
| States as objects | 217 to 407 |
| States as numbers in one table. The guess was that storing references cost the most, and it was wrong | 227 to 299 |
| Also a separate loop for the bytes that leave the state as it is | 201 to 254 |

## Summaries

Running totals for each folder would make `du` instant, but each write would update a row for each of its folders, and a prefix need not end at a slash. So a summary
is a scan on the node. It counts a folder at the folder's last key, by looking one key ahead. Counting at the first key would need the key before a range, which no cursor can give.
The first draft summed sizes in 64 bits, which two objects can overflow.

## Times

One voter, one listener and the client shared four cores of a busy machine, over loopback. Keys end in a UUID. Each figure is the median of five runs, with the listener's CPU in brackets.
The commands' figures are medians of three, and are mostly the JVM's start. All are from before the grouped run format.

| Milliseconds | Java | JSON, one page after another | Command |
|---|---|---|---|
| Totals of 100 keys | 2.3 | 3.7 | 970 |
| Totals of a million, flat | 140 (242) | 290 (256) | 1,180 |
| Totals of a million, in partitions | 165 (286) | 309 (280) | |
| A plain listing of that flat million | 1,326 (628) | | |
| The same in eight ranges | 455 (432) | | |
| A glob with 11 matches | 0.3 | 2.1 | 510 |
| `day=*/hour=03/*`: 50,000 matches, 51 pages | 82 (55) | 255 (122) | 910 |
| One file in each of 10,000 partitions: 14 pages | 65 (58) | 106 (73) | |
| `*abc*` over the flat million: 37 pages | 390 (381) | 440 (394) | |
| A time that nothing in the million passes: 16 pages | 164 (164) | | |

A row is about 50 bytes, so memory would allow a million in about 5 ms. A summary is 50 times slower than that, because a cursor rebuilds each key and record.
With the grouped format it took about 350 ms of CPU, of which about two thirds was that rebuilding. Adding up a group's size column in place would avoid it, and is not built.

## Details that the manual leaves out

These held for 0.6.0.

### Reading a large prefix: limits

if it is limited to some buckets. On a full node, a credential's first snapshot displaces a snapshot of the credential that has the most.
When a listener has no free slot, the Java client tries other listeners until its timeout, and does not turn to a voter.

These reads share a node's scan threads, which use at most half of its cores. Credentials take turns at them, a page at a time.

### Reading a large prefix: patterns and times

With either filter, a page ends after about 65,000 keys have been examined, or sooner for a costly pattern, so it may be empty. `listAll` and `ls` skip such pages.
