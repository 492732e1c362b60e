# One greedy client

A connection may have 8,192 requests in flight, and the read workers had one queue for everybody. So one client could
put seconds of pages in front of everyone else. It could also leave 8,192 pages unread in the node's memory.

## Options

- **A small limit per connection, before the read check.** Most of a read's time is the wait for its check, and most
  lists ask for 1,000 keys but get 20. Such a limit would have slowed honest clients. Not built.
- **A window per connection, after the check and the caches** (`Share`). Only work for the workers is counted. The
  excess waits with its connection, so the shared queues take connections in turn with no lock or priority. Lists are
  charged by the size of the connection's recent replies, and nothing is passed on while it is not reading.

## Measured

    quarry-meta up --dir D --voters 3 --listeners 1 --listener-cores 30-31
    quarry-meta bench --dir D --workload greedy --reads 10000 --writes 1000 --seconds 12 --warm-up 15

Two runs each, alternately, at `b4c102f` with and without the window's limit. The machine was busy (load average about
100 on 32 cores), which is why even the better tails are long.

| | No window | Window |
|---|---|---|
| Other clients' stats, p99 | 363, 270 ms | 18, 18 ms |
| Their small lists, p99 | 363, 274 ms | 19, 18 ms |
| The greedy client's reads/s | 7,938, 10,583 | 11,008, 10,087 |
| Its own p99 | 1.8, 1.4 s | 6.6, 7.3 s |

The greedy client loses no throughput, and its pages now wait behind its own pages.

Our first runs showed no clear gain, and in one the writes were as slow as the reads, though the leader had nothing to
do with the flood. The pauses were the load generator's own, 360 to 550 ms each. We took the cause to be futures that
had waited long enough to be promoted, and then drew their pages into the old generation. Once the workload let go of
each page, the gain appeared.

Shares are per connection, so a client that opens many gets many.
