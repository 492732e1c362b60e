# One budget for what callers hold

At `85b6248` each queue had a bound of its own, counted in requests and per connection. Three cases broke a node: four ordinary clients
with 100 `statMany` calls each of full-size records; 290 stalled uploads with no credential; and one 64 MiB frame of empty batch
operations. The limits are in [guarantees.md](../docs/reference/limits.md#limits-on-callers), and the code in `protocol.budget`.

## Choices

| Question | Chosen | Not built, and why |
|---|---|---|
| Who counts? | One pool for the node. A connection spends an allowance of its own, and then draws 32 KiB at a time, so a stat takes no lock | A slice for each event loop: on a small node a slice is smaller than one legal request |
| One pool or several? | Requests, replies and anonymous callers apart | One: requests that wait for their replies' room can be holding all of it |
| What will a frame parse into? | Walk its fields first, by the schema, and charge each | A multiple of its length: 15 MiB of unknown fields weigh 2,309 MiB by our estimate, and 15 MiB of bodies 30 |
| A request that does not fit | Read past it, picking out its id, and refuse it | Close the connection: every write on it would be in doubt. Wait: half-read requests could wait for each other |
| A reply, whose size is unknown | Built on the loop: charge it afterwards, and send a refusal if it does not fit. Built by workers: reserve the worst case first | Reserve on arrival: a list's worst case is 2.6 MB, its usual size 2 KB, and it spends most of its time waiting for a check |
| Fairness for large replies | One line, in which each connection stands once | A threshold on free room: a connection that retakes what it has just freed starves one that polls |
| Too many connections | Close the oldest of whoever has most | Refuse the newest, as before: idle sockets then lock out peers. A cap for each address: callers behind a balancer share one |

## What went wrong

- **Closing slow readers by age.** At first a transfer that was a second old was closed while anybody waited for memory. The four
  honest clients were closed seven times in 12 s, and on a node whose own link is full every reader would be. It now goes by rate.
- **Pages of changes.** We assumed that a loop takes replies faster than four decoders make them, so that charging afterwards was
  enough. Under a flood the loop is busy parsing, and `SmallNodeTest` killed the voter within a second. One decoder did not cure it, nor
  did a bound on disk reads. A page now counts until its loop has it, and a small node builds one at a time. The same run showed
  pages being built for callers that had gone.
- **JSON replies** were built in the heap and copied there once more. With 12 MB replies that killed the small listener.
- **The leader's own copies.** A write is charged twice its length, and deciding and logging it take more. With an eighth of the heap
  for writes in progress, the small leader died among the largest JSON requests, so it now has 1/32. That was a guess, and it still died.
- **Scratch space.** Heap histograms then showed 100 MB that stayed after the flood of lists: each of 48 workers kept the largest
  page that it had built. They now let go of any above 256 KiB.

Stats that go to workers have no reservation. They rest on the assumption that failed for changes, with replies a thousand times smaller.
The sum of all worst cases, caches included, is above 256 MiB; the test's mixtures fit, and there is no proof that all do.

## Cost

One thread drove the native connection's handlers on an embedded channel, with 100-byte keys and no store or system call. Each figure is the
thread's CPU time for a stat, the best of 30 rounds, in two or three runs on a busy machine.

| Stats in a packet | Before | With a listener on every write | Now |
|---|---|---|---|
| 64 | 175-199 ns | 205-220 ns | 199-209 ns |
| 1 | 510-543 ns | 906-944 ns | 704-712 ns |

A whole one-core listener took about 9,000 ns a read at 60,000 reads/s, so the budget is 0.2% to 2% of a read. That is far below the
spread between whole runs on this machine, and we did not try to see it there. A stat allocates 40 bytes more.

## Details that the manual leaves out

These held for 0.6.0.

### How a node protects its disk and memory: the budget for callers

A node charges a request to the budget before it keeps the request, or before it parses a request of more than 1 KiB. It keeps an HTTP body only after the headers have shown a valid credential.
A listener's read that waits for the disk is charged for its cursor too.

Every connection has 16 KiB for requests, and as much for replies, that no other caller can take. That is enough for any stat, or for a put of 6 KiB.
A connection that holds a quarter of either kind of memory gets no more, and the last 3/16 are kept for connections that hold little. One of those sixteenths is kept for credentials that hold little.
When thousands of reads wait at one of a listener's threads, it stops reading from each connection that adds to them.

When all connection slots are taken, the node closes the oldest unauthenticated connection from the address that has the most.
When clients hold 7/8 of the slots, it closes a connection of the credential that has the most. A credential's certificate, token and S3 keys count as one, by its key id.

The last eighth of the slots is kept for other nodes, for new callers, and for eight admin connections on the native port.
The leader also limits its writes in progress to 1/32 of its heap, and the records that they replace or move to 1/64. Messages between nodes are outside the budget. A node sends an entry of over 2 MiB to only as many children at once as its heap allows.

### Limits and refusals: requests that are too large

- **A batch of more than 12 MiB** gets `InvalidArgument`. That size includes its keys, its new records, its old records without their bodies, and 256 bytes for each key.
  Each [counted blob](../docs/guides/blobs.md#when-a-blob-is-free), and each part that a put lists, adds as much as a key. A freed blob adds two, or up to three if it is a tenant's or must wait for a migration. Without counted blobs and parts, a batch of deletes or of at most 300 operations always fits.

- **A JSON batch whose `previous` records exceed an eighth of the heap** takes effect, and its reply has `previousGone` in their place. With a heap of 64 MiB, 1,000 records of 7 KB as JSON fit.

- **A read whose reply exceeds a tenth of the heap** gets `Unavailable`, and the Java client asks a larger node. With a heap of 64 MiB, the limit is 3 MiB of records, or 2 MiB of one batch's changes.
  A heap of 256 MiB can send the changes of any batch, unless JSON escapes more than double their size.

### Limits and refusals: overload

- A request, or a read's reply, does not fit the budget at the moment. A list, scan, pin, many-key stat or JSON batch with `returnPrevious` first waits up to 2 s for room. A write's outcome is always sent, or else its connection is closed or its HTTP/2 stream is reset.
- The leader has too many writes in progress.
- A credential already holds as many slots as remain free. This applies to [pins](../docs/guides/large-prefixes.md#limits), to the 8,192 slots for requests that wait for changes, to the 4,096 slots for queued pages of scans, summaries and filtered listings, and to the queues of a voter's reads and of status, discovery and admin requests.
- Reads wait 250 ms for their turn at a listener, or a busy listener's compaction is so far behind that it cannot apply the log. The listener then refuses up to one read in eleven, and answers the rest.
- A read has waited 5 s for a thread.

### Limits and refusals: connections

| Situation | What the node does |
|---|---|
| A native client has 8,192 requests in flight, holds 1/8 of the memory for requests, or leaves 4 MiB of replies unread. | It stops reading from that connection until the backlog shrinks. |
| An HTTP/2 connection has 100 open streams, or 200 unfinished requests including streams that it has reset. | It refuses the next stream. The other limits on this page apply to each stream. |
| An HTTP request has a URL of more than 16 KiB, or more than 16 KiB of headers. | It answers 400. HTTP/2 also allows at most 64 KiB for both, counting 32 bytes more for each header. |
| A request takes 60 s to arrive, or a reply takes 60 s to leave. | It closes the connection. In HTTP/2 it resets only the stream, unless the whole connection has stalled. |
| A transfer moves less than 256 KiB in a second while other callers need the memory that it holds. | The same. |
| The node is running out of connections. | It closes unauthenticated connections, or connections of the credential that has the most. Some room is reserved for other nodes and for admins. |
