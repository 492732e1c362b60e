# Making an SDK's retry take effect once

**Problem.** An SDK retries by itself, often through another node. Each attempt was a new write, so
[a conditional put failed on its own first attempt, and a repeated delete removed a later object](bugs/sdk-retry-is-a-new-write.md).
SDKs put an id on every call and never say when they are done with it. At 20,000 writes/s, 15 minutes of ids are 18 million answers.

## Options

Only the last was built. The other figures are arithmetic.

| Option | Cost |
|---|---|
| Write sessions | Their table holds 524,288 answers, which is 26 s, in every node's heap |
| A row for each log entry, and an index in the heap | At least 8 bytes an id, 144 MB or more on every voter |
| A row for each id, with a sweep that logs deletes | A scan, a second logged row and a tombstone for each write. Listeners receive the deletes too, and runs of deletes trigger early compactions |
| **A row for each id under a generation's prefix, and whole generations dropped** | Two lookups in place of one, and answers kept for up to twice as long. Expiry logs only a counter, every 30 s |

## Where the first sketch broke

The sketch was to log the id with the outcome, keep it for 30 minutes, lock it against concurrent attempts, and refuse when full.

| Attack | Design |
|---|---|
| The first answer names its log index, which the leader does not know when it decides | An answer is a section of the payload, not an effect. Each voter makes the row as it applies, with the index. Listeners make none |
| The log's time can jump a day ahead, or stand still for a year | Leaders count steps of 30 s on their monotonic clocks (`AnswerClock`). An election loses part of one step, which only keeps answers longer |
| `If-Match: *` and lists of etags are judged by a stat, so the retry of a successful delete got 404 without reaching the leader | After a failed stat the front end still sends the write, with a stricter condition. A round that may be repeated is `tentative`, and its 412 is not remembered |
| A node that is behind does not know the format level, and would drop the id | Front ends always send it, and the leader alone judges the level. The client library leaves it out for a leader of 0.3.0 |
| Refusing when full would stop the deletes that free a full disk | A write that frees data always gets its answer stored. Others get 100,000 for each generation and leader |
| Keyed by content, a JSON caller's reused key would silently be a second write | JSON stores a hash of the content, and refuses with 422. S3 hashes the content into the key, since its caller did not choose the id |
| `returnPrevious` found its records by session | The entry marks the write's effects with the answer's id |

No lock is needed. One thread decides, and it keeps each answer until every read that could have missed it is decided, as it does for rows.
The window is 15 minutes, which is how long a signature with the right date lasts. A window of 30 would double the rows to cover only clients whose clocks are ahead.

Two of these designs have since been replaced. [An SDK's id proves no retry](bugs/forked-workers-writes-are-dropped.md), and [the leader judges lists of etags](bugs/s3-port-judges-writes-by-a-stat.md).

## Cost

`wrk` kept 512 puts in flight through a listener, under one credential. Every process shared four cores of a busy machine, and turns of 4 to 8 s with and without ids
alternated on one cluster. No write was refused. Times are µs of processor for a write, without the JIT compiler.

| | JSON without | JSON with | S3 without | S3 with |
|---|---|---|---|---|
| Writes/s | 38,000 to 42,000 | 30,000 to 31,000 | 33,000 to 40,000 | 34,000 to 39,000 |
| Leader | 19 to 20 | 31 to 35 | 13 | 17 to 22 |
| Its `decide` thread | 3.7 to 3.8 | 4.5 to 4.8 | 3.2 to 3.7 | 4.5 to 4.9 |
| Its reads | 5.4 to 6.6 | 10 to 15 | 0 | 2.4 to 3.4 |
| A follower | 5 to 7 | 11 to 15 | | |
| A listener's `apply` thread | 2.4 to 2.9 | 2.7 to 3.0 | 1.0 to 1.6 | 1.1 to 1.5 |
| The forwarding listener's `request` threads | 27 | 30 to 32 | 34 to 35 | 36 to 39 |
| Bytes that a listener receives | | | 113 | 135 |

JSON put new keys on two voters and two listeners, with generations cut to 7.5 s, so that several were dropped under load. S3 overwrote 2,000 cached keys on one voter and one listener,
with real generations. Flushes and compactions fell mostly into turns with ids, so the totals overstate the difference. In the JSON run the reads grew with every turn, to 17 µs in a last one of 12 s.
We did not find out whether more tables or the frequent range deletes did that.

The S3 run reached 1.3 million answers. **The full 36 million have not been run.** By arithmetic they take up to 1.6 GB of each voter's disk, and 45 MB of filters.

## Evidence

With the leader's map of pending answers switched off, three of 60 simulated seeds and two cases of `RememberedAnswersTest` fail. With boto3, a retried conditional put got 200 at level 3.
Through a new listener and a leader of 0.3.0, puts succeeded, and the retry got 412 as before.
