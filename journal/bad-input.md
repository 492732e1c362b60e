# Guarding the ports against bad input

Four ways to exhaust a node passed every test of 0.4.0. Each used memory that the budget did not count, and the tests read only the budget's own figure. The simulator has no HTTP/2, JSON or signatures.

## Options

| Option | Outcome |
|---|---|
| Random bytes | Rejected. They end at the first frame or line, and reach no signature or handler. |
| Nearly valid input, in one process with virtual time | Kept, as `Http2BystanderTest`. It replays exactly, and puts a sound caller on the same connection. It cannot see uncounted memory. |
| Nearly valid input, to a real listener with 256 MiB and TLS | Kept, as `BadInputTest`. It asks the JVM for its live heap and direct memory, and does not trust the budget. |

Each connection has one seed, and keeps to a few habits, such as long heads, closed windows or unread replies. One request of a kind fills nothing.
The sound caller may be refused while the listener lags on a busy machine, but never for want of room, and its native connection must stay open.

## Results

`Http2BystanderTest` passed 5,000 seeds. After 12,000 connections of `BadInputTest`, the live heap had grown by 5 MiB and direct memory by 1.3 MiB, and the sound caller was never refused.
That run found one more fault: a date header of more than 64 characters got 500, from the lenient parser that also dropped time zones. With that parser replaced, the same seeds pass.

Without the fixes, the default 600 seeds end the node with `OutOfMemoryError` within seconds. But they pass if a stream merely keeps its refused head again, so that fault depends on `Http2RefusedHeadTest`.

The tenant may only read, so that the node's data does not grow. Writes are parsed and then denied, and the leader's decisions are not covered.

## Details that the manual leaves out

These held for 0.6.0.

### Import, load and export: bad rows

The import reports each bad row, skips it, and loads the rest:

    keys.csv:4: size '1.000' is not a whole number in plain digits

A CSV row is also bad if it has a word such as `NULL` or `\N` for its etag, content type or data. Even with `--without-etags`, so is a row without an etag whose key is a label such as `Total`, or that sums the rows above it.

The import stops after 1,000 bad rows (`--max-bad-rows`), or if it cannot read the rest of a file, as after an unclosed quote or in a damaged gzip file. Zeros after a gzip file count as damage, unless an MD5 or an export's last line shows it whole.
It also stops if spaces or quotes may or may not be part of a key: in padded columns, or between tabs or bars under a header without quotes.
