# A fast S3 path

**Problem.** Unchanged jobs speak S3, through HAProxy. A HeadObject cost a listener about 70 µs that way, so 400,000 reads a second would have filled some 37 cores.

**Outcome.** A HeadObject through the proxy takes 0.54 of what it did, a list of 20 takes 0.70, and a page of 1,000 takes 0.57. We aimed at 0.5 or less for each, and missed.

## Method

One voter, a two-core listener, 3 million keys in memory, TLS, and 2,000 overwrites a second. Requests copy Hadoop S3A's, 15% of HEADs miss, and every answer is checked.
The builds took turns of a quarter of a second on the same cores of a Xeon, while the machine's load was 40 to 70. So trust ratios, and those only to about 5%.
HAProxy 2.6 had one core, which passes 8,000 to 11,000 requests a second. "Before" is `78cb0d52`.

Figures are the listener's microseconds of CPU for a request, as the median and range of five rounds, or three for JSON. They include other work of the same days on the store, on batches of reads and on checks.

| | Before | After | Ratio | Aim |
|---|---|---|---|---|
| HeadObject, direct | 45.8 (44.0–49.9) | 34.6 (33.4–35.7) | 0.76 | |
| The same against nginx's `return 200`, at 22.1 | 2.08 | 1.57 | | 1.5 |
| The same against Garage 2.2 without TLS, at 85.0 | 0.54 | 0.41 | | 0.5 |
| HeadObject through the proxy | 69.8 (67.2–77.0) | 37.4 (34.6–41.0) | 0.54 | 0.5 |
| The same, request loops only | 55.3 | 26.7 | 0.48 | |
| The same, the proxy's own CPU | 98 | 81 | 0.83 | |
| List of 20 through the proxy | 118 (107–121) | 83 (76–95) | 0.70 | 0.5 |
| Page of 1,000 through the proxy | 1,525 (1,495–1,565) | 867 (849–909) | 0.57 | 0.5 |
| JSON stat; JSON list of 20 | 35.4; 75.9 | 31.3; 58.1 | 0.88; 0.77 | |

With a million keys that had been overwritten for half an hour, a slightly earlier build gave 0.51, 0.77 and 0.64 through the proxy.

`bench --protocol s3` checked 209,472 answers directly and 125,620 through the proxy, with none wrong or failed. The highest rate within a p99 of 10 ms was not measured, since that needs an idle machine with several cores for the proxy.
Of 275 tests of ceph/s3-tests at `8f0ae7b`, the same 156 pass before and after. They are `test_headers.py`, and the tests of buckets, listings, object reads, writes, deletes and conditions in `test_s3.py`.

## The roofline

- **Direct.** A receive, a send and two TLS records take the kernel, BoringSSL and Netty 12 µs. Hashing takes 1 µs, and the store 2. So about 15 µs is the limit, and we are at 2.3 times that.
- **Over HTTP/2.** Kernel and TLS fall to about 5 µs, so the limit for the loops is near 8 µs, against our 27. Checks and applying writes add about 10 µs at this low rate, and less at higher rates.
- **A page** is 313 KB. Sending it takes 200 µs in the kernel and TLS.

What remains of a HEAD is spread thinly: no method takes over 3%. Of a page, on the overwritten keys, the store's walk took 35%, decoding its rows 23%, the kernel and TLS 20%, and the XML 11%.

## Each change by itself

Each row compares the request loops' CPU of two builds in the same turns, as the median of three rounds.

| Change | Request | Ratio |
|---|---|---|
| Responses as arrays of bytes, and no document for the error of a HEAD | HEAD, direct | 0.95, with ranges that overlap |
| URLs and signatures over bytes, with keys kept for each loop | HEAD, direct | 0.89 |
| HTTP/2 from the proxy, against HTTP/1.1 to the same listener | HEAD | 0.55 |
| Heads of HTTP/2 responses gathered in one buffer, with no header table | HEAD | 0.84 |
| XML from stored rows. This build also had the first batches of reads | Page, direct | 0.76 |
| Fewer pieces for an object, a cheaper scan of text, and eight digits at once | Page | 0.87 |

Three small changes are below what these turns can show, so we give their shares of a profile from before. Netty's check of header values took 4.5%, its leak detector 2%, and `String.hashCode` of the access key and credential 2%.

## A second pass

`testing/bench/s3.sh` now runs this method in one command, and also looks for the highest rate within a p99 of 10 ms. Its mix is 80% HEADs, and 10%, 9.5% and 0.5% lists of 2, 20 and 1,000, evenly spaced.
**That rate is still unmeasured.** The only run shared four cores with other clusters, at a load of 100, and had a p99 of 95 ms at its first step of 1,000 reads a second.

**Where the time goes.** These profiles are of `9f0f3592` behind a one-core proxy, with 400,000 keys, on an AMD EPYC whose cores were free just then. Shares are of the request loops.

| | Reads/s | Listener, µs | Loops, µs | The largest parts |
|---|---|---|---|---|
| HeadObject | 14,900 | 34 | 20 | Signature 13%; system calls 12%; HPACK's decoding 10%; the store 3% |
| List of 20 | 13,800 | 71 | 53 | Sending 19%; other system calls 12%; the store 12%; TLS 10%; XML 9% |
| Page of 1,000 | 2,100 | 636 | 529 | The store 28%; decoding rows and writing XML 27%; sending 15%; TLS 11% |

The core thread took 0.45 of what the loops took for HEADs. A sixth of that was applying writes, and most of the rest was waking, timers and read checks. That cost depends little on the rate, so a faster proxy should shrink its share.
The kernel and TLS take two fifths of a short list, and only shared connections can divide that. We know of no other way to its floor.

| Change | Loops' CPU against the build before, as the median and range of rounds | |
|---|---|---|
| An object's markup from key to size is copied once, and its time and MD5 are written over the copy. An object takes four copies and not six | Page: 0.96 (0.74–1.06), and 0.95 (0.88–1.01) in a second run. List of 20: 0.99 (0.95–1.02) | Kept |
| HTTP/2's header values are checked without a copy, and one word says which of a request's fields are absent | HEAD: 0.99 (0.89–1.04), and 1.02 to 1.07 in the four warm rounds of a second run | Reverted |

Both were in one build. The first does almost nothing for a HEAD, and the second is a negligible part of a page. Looking up absent fields had 2.6% of the profile, which we took for misses in their map. Removing the lookups showed no gain.

**Beside 0.3.0,** in one run with two million keys. Other clusters took two thirds of the same cores, so the rates were a third to a seventh of those above, and costs that do not depend on the rate weighed more.

| The listener's µs: median (range) of five rounds | 0.3.0 | `9f0f3592` | With both changes | Its ratio to 0.3.0; floor |
|---|---|---|---|---|
| HeadObject through the proxy | 112 (91–138) | 46 (39–60) | 45 (34–57) | 0.40; 0.5, met in this run |
| List of 20 through the proxy | 163 (153–176) | 147 (125–156) | 142 (129–154) | 0.87; 0.5, missed |
| Page of 1,000 through the proxy | 1,193 (1,129–1,246) | 970 (773–1,150) | 885 (813–948) | 0.74; 0.5, missed |
| HeadObject, direct. nginx took 29 | 94 (65–104) | 113 (82–138) | 123 (91–173) | 4.3 times nginx; 1.5, missed |

In the last row tests ran on the same cores too, and the newer listeners answered a third as many reads as 0.3.0. Their loops run at a lower priority ([bursts](bursts.md)), which probably let the other processes starve them.
No answer was wrong. Three runs of the generator met 503s on those crowded cores, outside their measured turns: two from the newest listener, and one from a proxy. We did not record how many, or why. The manual keeps the first pass's figures, which came from quieter cores.

## A third pass: the direct HEAD

Of 36 µs in a direct HEAD's profile, sending and receiving with TLS took about 19, Netty's decoder 5.0, and the signature 4.9, of which hashing is 1.5. Nothing else had over 1.3.
`PlainHeads` now reads a request that is whole, alone, in printable ASCII and without a body, with one copy. Anything else is Netty's, so no new judgement can differ from a proxy's. `PlainHeadsTest` compares the two on damaged streams.

| µs in the last of three rounds, in three runs on an idle AMD EPYC | |
|---|---|
| nginx | 29.7, 33.2, 28.1 |
| 0.5.0 | 60.9, 64.4, 56.0 |
| Without `PlainHeads` | 61.3, 67.1, 52.9 |
| With it | 59.6, 62.8, 53.3 |

That is 0.94 to 1.01 of the time without it, where we expected 0.9, and **1.9 to 2.0 times nginx, which misses the floor of 1.85.** The medians were 1.94 to 2.10 times.
A warm-up of 10 s was too short, since first rounds took up to 86 µs. Another benchmark used the other 16 cores.

## Designs that lost

**Every read over HTTP/2.** This was the plan. But HAProxy 2.6 acknowledges data that it cannot pass on, and then stops reading the whole connection. A job that asked for a page of 1.1 MB and did not read it
stopped every other job's HEADs for the 3 s until it closed. Pages of 300 to 500 KB fitted the buffers. So only replies that must be short share connections. `ProxyTest` has this fault.

**Listings of folders over HTTP/2 on HAProxy 3.2,** which has no such stall. The loops took 63 µs against 69, and the whole listener 84 against 83.
A body needs flow control, more buffers and more promises, which used up most of what the kernel saved. A rule that depends on the version was not worth that. It is in the commit "Send short reads from the proxy over HTTP/2".

**Short pages on shared connections** would bound the stall too. S3 allows them, but many programs take one page for the whole listing. We did not build this.

**Netty's writer for HTTP/2 heads** is in the commit "Serve HTTP/2 on the S3 and JSON ports". Netty still reads all frames, keeps the streams' states, and writes everything else.

**A whole parser of our own for HTTP/1.1** was not built, since it would have to be proof against request smuggling.

## Streams

- A stream is charged for its memory as a connection is, and has its own minute to arrive and to leave. A connection's timer counts messages in order, so a stalled stream could have hidden behind others.
- Reads take turns by the credential of their stream, and no longer by the last credential that the connection showed.
- In HTTP/1.1 a response makes the next write fresh, since it draws a reset from a caller that has closed. In HTTP/2 it proves nothing, so no response counts, and stalls add up until the connection is quiet for a second.
  After 4 s of them a write gets 503, and the connection is replaced. A ping could prove that nothing is held back, but it would save only a rare reconnection.
- A write begins only once the rest of its read has been decoded, so that a reset which came with it is seen.
- Netty ends a connection after 200 resets in 30 s, and a proxy can send that many when one job dies. Instead, a reset request counts against the connection until the node has finished with it.

## Under `bench --protocol s3`

These results are from single runs of the mix, with a million keys and 2,000 writes/s.
The machine was overloaded and the proxy shared its core, which explains the long tails.

| Reads/s | Listener's cores in use | Proxy's cores in use | p50 | p99 | Failed or wrong |
|---|---|---|---|---|---|
| 8,000, direct | 0.7 | | 2.9 ms | 42 ms | 0 |
| 4,000, through the proxy | 0.5 | 0.5 | 4.8 ms | 416 ms | 0 |

At such low rates each read costs a listener more, because fewer reads share a wake-up and a read check.

## Wrong guesses

- We expected the prototype's 0.65 for a direct HEAD from signatures and templates. Those gave 0.85. The prototype also went round Netty's codec, the table of headers and part of the accounting.
- We estimated 20 µs for a HEAD over HTTP/2. With Netty's codec as it comes, the loops took 33 µs, which is what HTTP/1.1 took on a listener at full load.
- We expected the store's grouped rows to make pages much cheaper. With random names and many overwrites, that build took 1.06 of the one before it, since the gateway must expand every name.
