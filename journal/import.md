# Import

## Rows against stored objects

An inventory is a day old when it arrives, and has no locations. Plain puts would roll live objects back and wipe their
locations, so they are only behind `--overwrite`. Reading every key first would cost a stat for each row. Instead a batch
is sent with `ifAbsent` on every put, which costs the leader nothing since it reads the old record anyway. Only if that
fails, or the batch has a delete marker, does it stat its keys and replace what is older.

That also makes storing a row twice harmless, so resuming needs only a count of the sorted rows, saved after each 100,000.

## What 0.1.0 got wrong

It guarded the second write with the etag. A data mover keeps the etag, so the import wrote back the location that it had
read: 13 of 259 moves that raced an import of 20,000 rows were lost. With `ifVersion` the same script lost 0 of 268. It also
took a row with no time for the newest, a tie for a win, and a delete marker for nothing. The common fault was to have
only two outcomes. There is now a third, *unsettled*, which changes nothing and sets the exit code.

| Question | Chosen | Passed over |
|---|---|---|
| The same object at another location | Unsettled, even if the row is newer, and its class is not applied | Taking the class alone. A move to cold storage changes both, so an old export would bill the old class for the new place |
| The same object, which has no location yet | The same, to keep one rule | Filling it in, as 0.1.0 did. Nothing shows that the row's location still holds the data |
| A row's 10:00:00 against a stored 10:00:00.500 | The same time | Older. S3 drops the milliseconds, so the row may well be the newer |
| One key changes under a batch of 1,000 | Plan again, then halve the batch; a key that never rests is unsettled | 20 whole retries and then failure, as before. Versions conflict on every write, and etags did not |
| A key is deleted between two rounds | The row is superseded | Putting it back, which undoes a delete that the import has seen happen |
| Format level 1, with no `ifVersion` | Add keys with `ifAbsent`; changes and content types are unsettled | The etag again, which loses writes. Refusing the whole import, which would stop first loads that are safe |
| An unknown storage class | Let the cluster refuse the batch, and only then ask what it knows | Asking first. Until the upgrade and its survey have ended, a cluster takes classes that it cannot list |
| A line of totals | A label such as `Total`, with no etag | A size that equals the sum above it. Sizes 1, 1, 2 are an honest file |

Two things cannot be settled from an object's record: a key deleted before the import began, and a class changed with the time
kept. For [a cluster's own exports](bugs/import-lets-older-data-win.md) the log settles them. For other files, see [tombstones](import-tombstones.md).

## Reading

We chose Commons CSV because it fails on a quote that is never closed. With the key in the last column, a lenient parser
would store the rest of the file as a key, or lose it as one bad row.

Files saved in about a hundred other ways showed one silent misreading: with a space behind each comma, keys gained a
leading space. A key may really begin with one, so the space now belongs to the separator only if the header has it
too. Sizes such as `1.000` and `1E+10`, and times with no zone, are refused rather than guessed.

A second pass, over 154 variants of three files, found no silent misreading. Keys in another Unicode normal form stay other keys, as in S3.
It did find an empty JSON Lines file passing as an import of nothing, and a JSON array whose errors did not name their
cause. Both are now refused whole.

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

## Details that the manual leaves out

These held for 0.6.0.

### Import, load and export: files

An inventory's data files must be beside the manifest or in `../data`. Their MD5 sums are checked, as is any `manifest.checksum`, and their keys are URL-decoded.
An inventory without the StorageClass field needs `--default-class`, since a record always has a class.

CSV and JSON Lines files may end in `.gz`, and `--format` overrides the file's name. Text is read as UTF-8, unless it has a byte-order mark or you give `--encoding`. That option never applies to an export or an inventory, and is refused if it would change one of several files that is valid UTF-8.

A time without a zone needs `--time-zone`, unless the field's name ends in `UTC`. A local time that daylight saving repeats or skips needs its offset.

A new key without a time gets its file's time, or else the current time. The object may be as late as its import, so only a row or a file from after that import changes it.

### Import, load and export: export

Nodes may restart while it runs. It first saves its scan in the folder `FILE.scan`, which needs about as much space as a backup.
The file appears under its name only when it is complete and has been read back, and its object count and digest match the log's. An existing file is replaced only with `--force`. If an export is killed, delete the `.partial` file that it may leave.

- **Storage classes.** An import with an admin credential adds any class that the cluster lacks. Any other import stops there, and can resume once an admin has added the class.
- **[Owners, quotas and settings](../docs/guides/buckets.md)** are exported, except with a tenant's credential. The import sets quotas last. If the bucket already has other values, they stay, and the row is unsettled.
- **[Counted blobs](../docs/guides/blobs.md#when-a-blob-is-free)** need `--blobs-kept`, and `migration finish` afterwards. The import stores nothing if it cannot give the bucket the same `countBlobs`, or if that was turned off.
- **[Versions](../docs/concepts/versions.md)** follow their key's object, newest first, with `versionId`, `isLatest` and `isDeleteMarker`. The import stores nothing if their bucket exists without versioning.
- **[Multipart objects](../docs/guides/uploads.md)** keep their parts, but open uploads are left out.
