# Readers of quiet buckets

## The problem

Every entry woke every reader of changes, and each reader decoded it again, on the thread that Ledgerview's pages also need. In 0.3.0, 500 tenants of quiet
buckets beside 10,000 writes a second took two more cores of two listeners, and put billing up to 8 s behind.

## The design

A reader with a filter, or with a limited credential, waits in `QuietReaders`. One task at a time decodes the new entries, and looks up each change in a sorted map of the
readers' prefixes. A reader that is concerned, or whose wait ends, goes back to the ordinary path with its cursor moved forward. So there is still one way to build a page,
and an unnecessary wake-up only costs time. Credentials take turns at pages, and none gets more waiting places than it leaves free.

| Option that was not built | Why |
|---|---|
| Wake readers from the apply step, which has already decoded the entry | Every default read waits for that step. It also cannot serve a reader that arrives a few entries late, as every reader does under writes |
| Index readers by bucket alone | The readers of quiet prefixes in a busy bucket would each test every change |
| Let quiet readers wake every 100 ms | It adds latency, and each still decodes every entry |

## Measured

One voter, one listener, Ledgerview and the client shared four cores, with 10,000 writes a second. Half of the 500 readers named quiet buckets, and half named quiet prefixes of the busy bucket.
The two cases took three turns of 3 s each. The figures of 0.3.0 above come from a different set-up, with TLS.

| | Polls a second | Listener's cores in each turn | Ledgerview's worst lag |
|---|---|---|---|
| No readers | 0 | 0.39, 0.23, 0.23 | 22 ms |
| 500 readers | 503 | 0.25, 0.22, 0.37 | 23 ms |

The medians differ by 0.03 cores, which is less than the noise.

## With 500 separate clients, it collapsed

Three voters, two listeners, Ledgerview and 500 clients of one limited credential shared four cores, with TLS and 10,000 writes a second. Each build ran once, with two samples of about 7 s in each state.

| | Listeners' cores without readers; with | Median poll, which should be 1 s | Ledgerview's worst lag |
|---|---|---|---|
| Before | 0.45, 0.51; 1.75, 1.83 | 3.1 s, 2.6 s | 0.14 s |
| After | 0.54, 0.45; 1.36, 1.05 | 1.0 s, 1.0 s | 0.17 s while the clients started, then 0.02 s |

By the code, a reader whose wait had ended queued for a page of the last few entries. After 170 ms in that queue it was too far behind to be held again, and so needed large pages, which kept the queue long.
Such a reader now gets its empty page at once if others are queueing, and readers up to 2 MiB behind, up from 256 KiB, catch up together in a round. The two were not measured apart.
The 0.55 cores that remain miss the floor of 0.2. We suspect the hand-over to a decoder for each entry, and took no profile.

## A cursor from a time

A binary search reads one entry at each step, from the log or the cold log. It took 1.4 ms over 120,000 entries, so the log has no index by time.
If the oldest entry is not before the time, the node says `CURSOR_COMPACTED`, because starting there could silently miss changes.

## What went wrong

A `watch` cursor counts the changes of an entry that were seen. Once nodes filter, a stored count would have skipped the wrong changes. So a filtered change carries its `ordinal`.
Its field number, 20, was the first above 15 that `ByteWriter` had to write, and that class wrote every tag in one byte. The simulator's new check of pages caught it.
