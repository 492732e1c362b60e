# Import

## Rows against stored objects

An inventory is a day old when it arrives, and has no locations. Plain puts would roll live objects back and wipe their
locations, so they are only behind `--overwrite`. Reading every key first would cost a stat for each row. Instead a batch
is sent with `ifAbsent` on every put, which costs the leader nothing since it reads the old record anyway. Only if that
fails does the batch stat its keys and replace what is older.

That also makes storing a row twice harmless, so resuming needs only a row count, saved after each 100,000 rows. Chunks
are stored one after another, so a key that repeats is settled the same way in every run.

## Reading

We chose Commons CSV because it fails on a quote that is never closed. With the key in the last column, a lenient parser
would store the rest of the file as a key, or lose it as one bad row.

Files saved in about a hundred other ways showed one silent misreading: with a space behind each comma, keys gained a
leading space. A key may really begin with one, so the space now belongs to the separator only if the header has it
too. Sizes such as `1.000` and `1E+10`, and times with no zone, are refused rather than guessed.

## Speed

The input was an S3 Inventory of 50 million keys in 40,000 Zipf-sized buckets, as 25 gzipped files of 2.3 GiB. The
cluster was a default `up` (five voters, three listeners and Ledgerview) on one idle 32-core machine, at `216ac0c`.

| One run | |
|---|---|
| `import` | 269 s |
| Ledgerview counted 50,000,000 objects | 1 s later |
| `export` to `.jsonl.gz` | 63 s |

The thread that reads the file is the limit. A `DateTimeFormatter` with optional sections took 43% of it at first, and
was replaced by one regular expression before that run. Decoding rows on other threads (`f221bb0`) came after it, and
was timed only on a busy machine, where a dry run of 5 million rows went from 18.9 to 16.0 s. What remains on that thread
is mostly the CSV lexer. Reading an inventory's files in parallel is the next step, at the price of a checkpoint for
each file.
