# One pass through the proxy

## The problem

HAProxy retries only within one backend. To try a listener and then the store, 0.5.0 sent each read through a socket file to itself, and so handled it twice.
A HEAD cost the proxy 146 µs, against 36 for its own `return 200`. What a listener might answer was decided by ten regular expressions, which no unit test could reach.

## Options

The first four rows are of prototypes without any fallback, on a busy machine, at saturation.

| | The proxy's µs: HEAD; list of 20 | Verdict |
|---|---|---|
| 0.5.0 | 146; 152 | |
| One pass, with all the rules | 75; 86 | |
| One pass, with two rules | 63; 88 | Kept, with the rules that protect jobs from each other |
| A gateway in Java, making native reads | 57; 65 | Cheapest, but it would own every upload and every outage of data. Not measured again |
| The store as one more server of the listeners' backend | Not built | A retry cannot be steered to it, and it would be sent the proxy's secret and our tokens |
| Always one pass, with no socket files | Not built | See below |

## The design

A listener judges each request (`ProxyPolicy`). It forwards what is not its own if the proxy has shown its secret and named the caller, and otherwise answers 421.
Each reply tells the proxy how to send the bucket's next reads, and the proxy remembers that for 3 s.

**Two passes stay, as the route that assumes nothing.** We meant to delete them, and found that one pass has no good time limit. The proxy must give up on a silent listener after 5 s,
yet the store may need minutes, and HAProxy cannot change a limit once a request is under way. An interim `100 Continue` would reset its clock, but would reach clients that do not expect one.
So a forwarded read has 4 s, and its failure sends the bucket through two passes, where the SDK's retry may wait 15 minutes. The same route serves a bucket that has not been seen to be complete,
a site without the secret, and a listener that cannot reach the store. A mistake in the set-up therefore costs processor time, and no health check has to carry a secret.

| Choice | Why |
|---|---|
| A shared secret in a header | A client certificate would make the S3 port ask every caller for one. A new role would be unknown to 0.5.0. The secret is compared only when it is needed |
| The store's 500 and 503 travel as 590 and 593 | The proxy retries a listener's own, and would have sent a struggling store each request four times |
| A reply is gathered, and not streamed | A page has at most a few MiB. A whole reply holds no connection to the store for a slow job, and is charged like any other. Replies in transit share a sixteenth of the heap, up to 32 MiB. With a fixed 32 MiB, 30 pages of 1.1 MB ended listeners with heaps of 64 and 96 MiB |
| The client has its own event loop | Looking up the store's name blocks, and a handshake takes as long as 25 reads |
| No request with a token is forwarded, however it is spelt | The proxy sends the store's tokens straight to the store, so any that a listener sees may be ours |
| The owner is the bucket's setting `s3-owner` | The bucket's `owner` is who is billed, and S3's owner is an id that only the store knows. Version 1 reads the bucket first, and always takes two passes |

One regular expression remains, for the form of our tokens. The proxy needs it when no listener is left to ask.

### What it costs

- In two passes a read that every listener fails goes on to the store. In one pass it gets 503. So jobs see 503s for about a second when the last listener dies.
- A listener that has the wrong address fails a few reads with 503 each minute, when it tries again.
- Reads that the proxy sends straight to the store are in no listener's counts. For an incomplete bucket only the probes are, a few every 3 s.
- HAProxy's parser drops `:443` from a host that came over HTTP/2, in every release up to 3.5, and no rule sees the original. So a signature that fails is tried again with that port, and a store must do the same or go without HTTP/2.

## Routing by key range

Listeners already agree on each range's owners. One of them writes the table out (`OwnerTable`), and a Lua task in each of HAProxy's threads fetches it every 3 s, unless its checksum is unchanged.
The table holds other tenants' keys, so the task shows the secret in a header that the proxy does not add for jobs.

| Option | Verdict |
|---|---|
| Listeners name the owner of a folder in each reply, and the proxy remembers it | Not built. The first read of each folder misses, and at full size most reads are first reads |
| HAProxy hashes the range's id itself | Not built. It would disagree with the ranges that listeners keep for Java clients |
| The table names addresses, for `use-server` | Not built. Listeners advertise names and native ports, and servers from DNS have neither |
| **The table names ids, and a stick table learns from replies which server has which** | Kept. HAProxy itself passes over a server that is down |

Our first version routed virtual-hosted requests by the whole host name, which sorts after all of the bucket's keys. `ProxyRangesTest` found that.
It shows that both kinds of read reach one listener for each key. **The pages that a read costs at full size were not measured,** and zones are ignored.

## Measurements

`testing/bench/s3.sh head list` ran both releases in turns on an idle machine, with 300,000 keys, one core for each HAProxy 2.6, and 256 connections at saturation.
It was one run of three rounds, with about 2 s measured for each release in each, after a warm-up of only 6 s. No answer was wrong or failed. Routing by range was off, and nothing was forwarded.

| µs, in each round | 0.5.0 | One pass | Medians' ratio | Floor |
|---|---|---|---|---|
| The proxy, a HEAD | 122, 127, 135 | 76, 66, 70 | **0.55** | 0.5, missed |
| The proxy, a list of 20 | 302, 310, 287 | 153, 162, 136 | **0.51** | 0.65 |
| The listener, a HEAD | 66, 73, 75 | 75, 64, 64 | 0.89 | |
| The listener, a list of 20 | 231, 222, 183 | 146, 146, 141 | 0.66 | |

The listener's figures include its other changes since 0.5.0, and fall as the rate rises. A list cost 0.5.0's proxy twice what the prototypes' study found, and we do not know why.
On a machine at a load of 140 the proxy's ratios were 0.49 and 0.65. A warm-up there met a 503 from HAProxy itself, behind one of the two releases, which we did not trace.

We expected about 0.46 for a HEAD, between the two prototypes. The gap was not profiled. Likely causes are the rules that remain, the secret's header, and the reads that take two passes each time a bucket's entry expires.
Renewing the entry before it expires would remove the last. No change was timed by itself, and neither the cost of Lua nor of a forwarded read was measured.

## Not done

- The store that answers HEADs and listings itself was not compared at full size, so the manual does not say which to choose.
- HTTP/2 for jobs is tested with curl, but its gain was not measured again.
- With three test classes and a load of 155 on its cores, one thread of HAProxy timed out its own health checks in `ProxyTest`'s burst of 5,000 connections. That passed at loads of 50 to 120. We take it for starvation, but did not run 0.5.0 in the same way.
