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
Each reply tells the proxy how to send the bucket's next reads, and the proxy remembers one pass for a minute, and anything else for 3 s.

**Two passes stay, as the route that assumes nothing.** We meant to delete them, and found that one pass has no good time limit. The proxy must give up on a silent listener after 5 s,
yet the store may need minutes, and HAProxy cannot change a limit once a request is under way. An interim `100 Continue` would reset its clock, but would reach clients that do not expect one.
So a forwarded read has 4 s, and its failure sends its key's reads through two passes, where the SDK's retry may wait 15 minutes. The same route serves a bucket that has not been seen to be complete,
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
It shows that both kinds of read reach one listener for each key. Zones are ignored.

**The first measurement found that routing did nothing:** 0.91 pages a read with it, and 0.89 to 0.92 without, among twenty listeners with 6 million keys (`s3.sh ranges`). The test's table had been small, and its listeners two.

| Cause | Fix |
|---|---|
| A listener worked the table out only after its first request, which got an empty one. That replaced the proxy's good table | It is worked out on request. The simulator checks that it is never empty while reads are routed |
| HAProxy 2.6's `core.tcp` waits out its time limit after each full buffer, however it is read. A table of 270 KB took 80 s | `core.httpclient` takes 3 to 90 ms. It logs each request, so the log now has only failures |

We found the first with four listeners, saw the pages fall, and took it for the whole cause. Two minutes had merely passed meanwhile.
With both fixes, eight listeners with 2.4 million keys went from about 0.7 pages a read to under 0.004, on a shared machine.
Twenty listeners with 2 million keys and the full size's memory for each key then took **0.08 and 0.25 pages with routing, and 1.01 and 1.09 without.** They shared four cores, so each turn had only 15,000 reads to warm 25,000 pages.
The floor of 0.1 is therefore not confirmed, and the run with 6 million keys was not repeated. Lua cost the proxy about 40 µs a read at these low rates.

## Measurements

`testing/bench/s3.sh head list` ran both releases in turns on an idle machine, with 300,000 keys, one core for each HAProxy 2.6, and 256 connections at saturation.
It was one run of three rounds, with about 2 s measured for each release in each, after a warm-up of only 6 s. No answer was wrong or failed. Routing by range was off, and nothing was forwarded.

| µs, in each round | 0.5.0 | One pass | Medians' ratio | Floor |
|---|---|---|---|---|
| The proxy, a HEAD | 122, 127, 135 | 76, 66, 70 | **0.55** | 0.5, missed |
| The proxy, a list of 20 | 302, 310, 287 | 153, 162, 136 | **0.51** | 0.65 |
| The listener, a HEAD | 66, 73, 75 | 75, 64, 64 | 0.89 | |
| The listener, a list of 20 | 231, 222, 183 | 146, 146, 141 | 0.66 | |

The listener's figures include its other changes since 0.5.0, and fall as the rate rises. A list cost 0.5.0's proxy twice what we had measured beside the prototypes, and we do not know why.
On a machine at a load of 140 the proxy's ratios were 0.49 and 0.65. A warm-up there met a 503 from HAProxy itself, behind one of the two releases, which we did not trace.

We expected about 0.46 for a HEAD, and blamed the rules. The next section has the real causes. The cost of a forwarded read was not measured.

## A cheaper HEAD

A profile had `memmove` at 24% of the proxy, and `malloc` and `free` at 10%. For a request that it may retry, HAProxy copies the whole buffer, however short the request. Such buffers also overflow each thread's pool.
These variants took turns before one listener on a busy machine, where rounds differed by a tenth.

| Change by itself | The proxy's time for a HEAD | Its time for object data | |
|---|---|---|---|
| Buffers of 32 KiB, not 64 | 0.89 | 1.02 to 1.07 | Kept. It loses where jobs read over about 120 KB for each HEAD or listing, but by no more than that |
| Buffers of 16 KiB | 0.79 | 1.06 to 1.15 | The HEAD of an object with 1,000 entries of metadata would not fit |
| No retry once a request is sent | 0.69 | | Jobs would see each listener's death |
| One pass is remembered for a minute, not 3 s | 0.93 | | Kept. It matters more with many quiet buckets, each of whose reads took two passes |
| One rule that ends most HEADs | 0.95, where no rules at all gave 0.83 to 0.94 | | Kept |
| `-dMglobal`, which shares the pools | 0.80 | | A debugging flag, which the file cannot set, and untried with many threads |
| A shorter run queue, or fewer events for each poll | 0.92 to 1.03 | | No clear gain |
| `req.len` in place of two lengths | Not timed | | HAProxy warns that it ignores it |

Three runs on an idle AMD EPYC followed, each with three rounds of turns and 600,000 keys, while another benchmark used the other 16 cores. These are medians, and no answer was wrong or failed.

| The proxy's µs, in each run | 0.5.0 | Before | After | Ratio to 0.5.0 | Floor |
|---|---|---|---|---|---|
| A HEAD | 135, 132, 126 | 80, -, 73 | 61, 56, 56 | **0.45, 0.42, 0.44** | 0.5 |
| A list of 20 | -, 456, 305 | -, -, 150 | -, 172, 141 | **-, 0.38, 0.46** | 0.65 |

The first run reached our time limit before its lists. In the second, the new rules with buffers of 64 KiB took the place of "before": 66 µs for a HEAD, and 182 for a list.

**The highest rate behind the proxy misses its floor of 25,000.** At 20,000 reads/s, two runs of `s3.sh number` had p99s of 11.7 and 10.7 ms, and the listener used 1.7 of its two cores.
Their twelve writing connections offered only 15,000 to 17,000 writes/s, so the script now has 44, which has not been run. A profile of the mix has no large part: the HTTP/2 codec, signatures, the kernel and read checks each take a tenth to a fifth.

The new rules and the script also passed `ProxyRangesTest` and `ProxiedCallsTest` on HAProxy 3.5.0, with the tests' `nbthread` taken out of `site.cfg`, where that release refuses it.

## Tenants

A failed forward used to send the whole bucket through two passes, and a stranger could cause one, or merely send an `Expect` header, whose refusal names no route. Now only the caller's key is slowed, and only if it was signed for or is unknown to listeners.
A bucket takes two passes only when a listener cannot forward at all. The table of keys is not consulted while it is empty.

Replies from the store shared their memory by arrival. A fixed share for each tenant would have halved the longest page on a small heap. So when the memory is full, the longest reply of the tenant that holds most gives way (`ReplyRoom`).

## Not done

- The store that answers HEADs and listings itself was not compared at full size, so the manual does not say which to choose.
- HTTP/2 for jobs is tested with curl, but its gain was not measured again.
- With three test classes and a load of 155 on its cores, one thread of HAProxy timed out its own health checks in `ProxyTest`'s burst of 5,000 connections. That passed at loads of 50 to 120. We blamed the proxy's thread, wrongly as far as we can tell.
  Sharing the proxy's core with 15 to 40 busy loops failed no check, with one thread or four. Sharing the listener's core with 35 failed nine, each by its limit of 500 ms. So a starved listener is taken out of service, as is meant, and the test needs cores that are not that crowded. A longer limit would leave reads with a silent listener for longer.

## Details that the manual leaves out

These held for 0.6.0.

### One endpoint for jobs

A later page goes to the side that issued its continuation token, [with a rare exception](../README.md#known-issues). If that was a listener and none can answer, the page gets 503.
[`status` and the metrics](../docs/operations/monitoring.md) count, by bucket, the reads that listeners answered, and why they left the others. They do not see reads that the proxy sends straight to Quarry.

### One endpoint for jobs: setting it up

Start the proxy. It connects to itself through two socket files, whose absolute paths begin with `PROXY_NAME`, so their folder must exist, and it cannot use `chroot`.

### One endpoint for jobs: when something fails

| Event | Result |
|---|---|
| A listener dies, lags, is overloaded, or is silent for 5 s. | The proxy retries up to three times on listeners. The job then gets 503, which SDKs retry, or in two passes Quarry's answer. Any listener accepts any listener's continuation token. |
| No listener is ready. | Quarry answers. |
| Quarry fails a forwarded read, or takes over 4 s. | The job gets a 5xx, and for 3 s its key's reads take two passes, so its retry may wait 15 minutes. A listener that cannot reach Quarry logs why, and forwards nothing for a minute. |
| A listener's `/readyz` fails twice, half a second apart. | The listener gets no requests until the check has passed twice. |
| Thousands of connections arrive at once. | Reads slow down while the proxy does the TLS handshakes, at about 1,000 a second on each core. Listeners stay in service, because health checks use plain HTTP. |
| A request to Quarry fails. | The proxy retries only if it could not connect. |

The proxy logs failed requests, without their query strings.

### One endpoint for jobs: limits

- A proxy has 400 HEADs in flight to each listener, or 150 in all in two passes, and queues the rest.
- A listener forwards 256 reads at once, and 64 for one credential or for all unknown keys together. At half of either, the key's reads take two passes. Beyond it, a read gets 503.
- Each access key may have 64 pages and [JSON calls](../docs/reference/s3.md#json-calls) in flight, and all keys together 256 first pages, or 128 in two passes. Beyond that, Quarry answers first pages. A key's further calls, and pages with a listener's token, wait in a queue that all keys share.
