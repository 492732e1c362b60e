# A voter's lists behind deletes

**Problem.** RocksDB steps over each deleted key until a compaction removes it. A voter's list behind 600,000 deletes took up to 586 ms, each time.
That matters when voters stand in for listeners.

## Options

| Option | Verdict |
|---|---|
| End the page early, with a token | Rejected on paper. RocksDB's Java interface does not say where it stopped, and a directory probe takes an empty page for an empty directory |
| Probe or compact the range after the deletes | [Tried before](rocksdb-settings.md#listing-behind-a-million-deletes). In random order no range is empty until the end |
| Count rows as sorted batches reach RocksDB | Rejected on paper. The newest deletes are still in a `RowBuffer`, and in random order they keep every cell from being empty |
| Count rows at each write, always | Rejected on paper. The counting cursors would make `WriteBehind` send small batches, and every voter would pay at the peak of writes |
| Count rows at each write, while the store is being listed | Built |

## Design

[The census that listeners once had](reads-from-disk.md#listing-behind-deletes-in-any-order) is back, inside `RocksStore`. Where deletes are dense, a thread cuts the keys
into cells of 256 rows. Each write keeps the counts exact, and cursors jump over empty cells. Cursors return the same rows as before, so no reply, token or stored format changes.

Counting runs while at least 16 cursors a minute are opened on objects. A cursor whose move takes 5 ms also asks for a count from that key, which covers earlier deletes and restarts.
A write that does not say whether its key existed drops every count. Read-only stores never use the counts.

Counting also begins when over half of 4,096 changes of objects are deletes, and goes on for ten minutes. The mix, at about a third, does not start it.
A lasting view has two kinds of cursor. Pinned lists and summaries use the one that jumps. Backups and audits use the other, since a wrong count must not shape them.
Both came after the figures below, and were not timed. In `DeletedRangesTest`, a first list passes under 8,192 of 50,000 deletes in each order, and a pinned list under 500. Both passed all before.

## Figures

One process used the store alone, with keys of about 95 bytes, on a busy machine. It deleted 600,000 keys in batches of 1,000, at up to 250,000 a second.
It then listed 100 keys behind them four times: at once, and after pauses of 100 ms. Each build ran once.

| Deletes | Lists before, ms | Lists now, ms |
|---|---|---|
| In key order, while listed | 215, 41, 41, 47 | 2.4, 1.3, 1.0, 0.9 |
| In random order, while listed | 422, 27, 38, 35 | 1.1, 1.3, 1.2, 1.2 |
| In random order, before any list | 562, 552, 555, 593 | **509, 522**, 3.1, 0.8 |

While counting, a delete costs the applying thread 406 ns in key order, up from 217, and 855 ns in random order, up from 532. Otherwise it costs the same: 501 against 524.
Timing each move took a page of 1,000 from 0.39 and 0.46 ms to 0.41 and 0.58.

## What remains

- A first list is still slow after a restart, more than ten minutes after the deletes, or if they were never most of the writes.
- Scans and audits still step over every deleted key, on purpose. So does a pin whose range was emptied before it but counted after it.
- The bound is for each row found, and not for each page. If one key in every cell survives, nothing is skipped.
- The counts take at most 4 MiB, which covers about four million keys.
- The simulator has a model in place of RocksDB, so it does not run this code. `DeletedRangesTest` compares old and new views with a model, with writes during each count. No cluster was timed.

## Details that the manual leaves out

These held for 0.6.0.

### Voters and their disks: adding voters

Voters are added and removed one at a time. A disk that missed a change still describes the earlier set of voters, and could revive it as a second cluster. Two rules prevent that.

**The leader announces a change first.** With two or four voters, it commits an announcement under the present voters. Until the change is known to have committed, the cluster stops if half of the voters lose their data, although it would normally recover from that.
The exception is the leader of two voters, which can continue alone. Because of the announcement, going from two voters to one needs both to be up.

**Voters record growth in `node.json`** when a cluster grows from one voter to three, or to five after replacing a dead voter of three. Merely growing from three to five, or replacing a voter, does not need this.
A majority of the voters, the new voter and every later one must first write the counter `votersAdded`. It rises by one or more with each addition, and keeps them out of any roll call of the smaller cluster.
[The runbook](../docs/operations/runbook.md#add-voters) covers read-only files, and a sole voter's images.
