# A node's threads

**Problem.** The protocol code is single-threaded and pure. A node has to run it beside sockets, a disk that stalls, a
store that misses memory, and up to 200,000 reads a second on two cores. A default read already costs two network
round trips, so every hand-off between threads on its path comes out of a 10 ms budget.

## What was chosen

- **The replica runs on a Netty event loop that also owns the sockets to other nodes.** A check's reply reaches the
  state machine with no hand-off. Peers and clients share one port, so a connection that introduces itself as a peer is
  deregistered and moved to that loop. A port of its own would have avoided the move, at the price of a fourth port
  to configure and to proxy in tests.
- **Inputs first, then one poll.** Nothing is sent, synced or applied except in `poll`, which runs once after each batch
  of inputs. Batches grow with the load, and an idle node sends at once. No timer decides a batch.
- **Three lanes to each peer, one connection each.** Votes and checks never queue behind entries, nor entries behind a
  checkpoint. The checkpoint lane has its own loop, since encrypting it would otherwise hold the core thread.
- **Reads park on their own event loop.** They share only two volatile numbers with the core thread, and the core wakes
  a loop only if something is parked there. A parked read has no timer: if its check never completes, the node passes
  its lag limit and refuses it.
- **Writes are decided on their own thread.** Deciding on the core thread would save two hand-offs, but a burst of
  1,000-key batches would then delay heartbeats and every listener's checks. This was reasoned, not measured. In a bulk
  load of 326,000 keys/s the deciding thread took 37% of a core while the core thread took 12%, which supports it.
- **JSON and S3 writes are forwarded by the client library itself.** Exactly-once retries are then written once.
- **The change stream is a stateless long poll.** A push stream needs a queue for each reader, and several of the known
  faults in other systems are that queue overflowing into a silent gap.
- **A failure closes everything and reopens the folder, in the same process.** There is one recovery path, the one that
  every start uses. The cost is that the status port is closed for the two seconds between attempts.

## A wrong guess

The first version sent every cache miss to a worker, in batches. With 50 million keys 58% of the mix missed
(12,170 of 20,900 reads/s on a listener), so most reads paid two more hand-offs. Tuning the batches was the wrong
answer; keeping the rows in memory, where they fit, removed the misses instead.
