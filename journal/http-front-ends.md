# The HTTP front ends

**Problem.** S3 must reach 30,000 HeadObject/s and 500,000 listed entries/s on one listener core, with
signatures on, and must never alter a key or accept something that it does not keep.

## Choices

- **Netty's stock HTTP codec.** The figures below left no reason to try a parser of our own.
- **One request at a time on a connection.** Replies then need no reordering, and a client that does not read
  holds one reply. S3 clients do not pipeline.
- **Allow-lists for parameters and write headers.** In S3 either can select another operation. An ignored
  `?tagging` turns DeleteObjectTagging into DeleteObject, and an ignored `x-amz-copy-source` turns a copy into
  an empty put. They were not enough: see [s3-requests.md](s3-requests.md).
- **An oversized body is read and dropped.** Most clients look at the reply only after sending, so closing
  early would show them a broken pipe instead of `EntityTooLarge`.
- **ListBuckets without a page size returns every bucket.** An older client would take the first 10,000 of
  40,000 for the whole list.

## What the front ends alone cost

One event loop with the JVM pinned to one core of a busy 32-core AMD EPYC, in front of a handler that returns
a prepared reply. So there is no storage and no read check in these figures, and a real listener is slower.
32 keep-alive connections on loopback repeat one request without pipelining. Pages have 1,000 keys of about
100 bytes. Each cell is three consecutive 2-second runs, in thousands per second.

| | `ad9437a` | With percent-encoding into an array |
|---|---|---|
| HeadObject, signed | 10, 53, 71 | 46, 70, 71 |
| ListObjectsV2 entries | 1,498, 1,342, 1,455 | 1,231, 1,606, 1,553 |
| The same with `encoding-type=url` | 723, 734, 715 | 1,114, 1,118, 1,182 |
| JSON `stat` | 37, 67, 74 | 68, 68, 71 |
| JSON `list` entries | 2,188, 2,543, 2,368 | 2,452, 2,538, 2,297 |

The low first runs follow a short warm-up, and are probably the compiler sharing the core. URL encoding, which
boto3 and DuckDB always ask for, halved the listing rate while it appended to a `StringBuilder` byte by byte.
That left too little for storage, so it now fills an array.

## On a real listener

The first comparison with SeaweedFS used 128 connections and 50,000 keys: 12.0k, 12.3k, 12.4k HeadObject/s against 2.5k, 2.3k, 2.3k, and
564k, 642k, 692k listed entries/s against 40k, 42k, 39k. The rate stood still while the listener's CPU fell to half a core. A listener
on one core checks every 10 ms, so 128 callers could not pass 12,800 a second. The comparison now uses 1,024 connections
for both systems. The listener was still speeding up in its last run, with the compiler sharing its core, and stayed below
the target of 30,000.

A profile at `338cd2f` found nothing of ours to cut. For HeadObject the kernel took 47%, one receive and one send for each
request, and checking the signature 9%. For a JSON `stat` the kernel took 39%, and reading and writing JSON 6%. Two things
outside the code decided the rate:

- **The compiler.** On one core, the first five runs of 12 s gave 14.8k, 14.5k, 21.4k, 19.5k and 24.4k HeadObject/s. For
  JSON it still took 23% of the core after 40 s, so a run of 8 s mostly times it.
- **The core.** That one took every disk interrupt of the machine. Moved to another, the same process gave 32.1k, 31.7k
  and 33.4k.

`bench --workload json` shows the same at `606718d`, on one two-core listener that also served 16,000 native reads/s. After 8 s
of warm-up it answered 18,000 JSON stats/s with a p99 of 26 ms, on both its cores. After a minute it answered 37,000 with a p99 of
12.5 ms, on 1.55 cores, and a third run 27,000 with 18 ms. The machine was busy, and the generator had only three cores.

## Details that the manual leaves out

These held for 0.6.0.

### JSON API: connections

It then discards what you send for up to 30 s, so that you can still read the responses. If the connection breaks before you have read that 503, each unanswered write may have happened.

### Pipelined writes

To give up on pipelined writes, close the connection and wait 10 s, plus any time that a body needs to cross the network.
Once a request has waited 4 s behind others, the next write gets 503, and the node closes the connection without carrying out the rest. So pipeline no more than the node answers in about a second.

### Putting a record back

A put replaces the whole record. One that has no `attributes` field gets `InvalidArgument` if it puts back an object that has some. That is, it repeats the object's size and etag, and also keeps its location or its time, or has `ifVersion` or `ifMatch`.
The same holds for a batch that deletes such an object, and puts its size, etag and location at another key. Give the attributes, or `""` to remove them. A write with `objectModel` is not checked.
