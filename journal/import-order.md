# When an import may call one state later than another

## The problem

`import` ordered a row and a record by the object's time. Two clocks give that time, and renames, undeletes, moves and backdated puts all keep it.
Each earlier fix added a rule in one place, so that six compared times, each in its own way. Independent model-run testing then found [fifteen more cases](bugs/import-takes-times-for-order.md).

## The design

The invariant: *a key changes, and a row is passed over, only if their order is proved and nothing contradicts it. Otherwise the key stays as it is, and is reported.*

| Piece | Its one job |
|---|---|
| `KeyRows.inOrder` | Orders a key's rows for `import`, `--overwrite`, `load` and `compare`: by arrival, and then by file |
| `Present` | Is what a row meets, whether a record, a tombstone or earlier rows, with who wrote it |
| `RowOutcome`, `SameObject` | Judge one row against that |
| `Settlement` | Takes the rows in order, and then tests the result against all of them. A doubt that no later row outdates leaves the key unchanged |
| `Plan` | Makes conditional writes, and compares no times. It gives an undated row its file's time |

Times prove an order only on one clock. So the import must know whether an earlier import wrote a record, with the store's time, or a client did.

| Option | Verdict |
|---|---|
| Replace nothing that was written since the migration began | Safe, but no file of changes could update the inventory's records without `--overwrite`, which undoes clients' writes |
| Stamp `placed_ms` on every put that brings a time | It stamps imports' puts too, so later files are superseded in silence |
| A margin between the clocks | A guess. It is used only to widen what is unsettled, for one object with two classes |
| A field in the record | It needs a format level, and a client that puts back what it read would keep it |
| Mark clients' writes | Every put reads a row more, and a leader of 0.4.0 marks none, which fails in the unsafe direction |
| Mark each imported key | It doubles the rows of a migration |
| **One receipt for each imported batch** | Chosen. A batch's records share a version, so one row covers up to 1,000 |

A receipt is a tombstone under a key that names the version. The leader leaves it for a batch whose puts are conditional on deletes, as only imports' are. So no message or kind of row is new,
and `migration finish` removes receipts unchanged. A leader of 0.4.0 leaves none. Its imports' records then count as clients', and later rows for them are reported.

## Contradiction

An older row is not passed over if its file was begun after the key took its present state, or if it is another cluster's export. Three things explain such a row, and end the doubt:
the same file goes on to the present state, the row gives `placedMs` and so dates itself, or it is the cluster's own export.
We did not store such a row, though the file is later, because inventories lag behind deletes.

## Order between commands

A listing shows that a key had a state at the listing's time, but the record keeps only the object's. So an older file, imported later, could repeat a delete that had been undone.
Now each bucket has a `ListingMark`: the latest time at which an imported file may have shown more than its records say. A row that wins by its time changes a key only if it or its file is no older than that.

| Option | Verdict |
|---|---|
| Store the file's time as `placedMs` | Inventories lag, so true changes would be superseded in silence. Each inventory would also rewrite every record that it confirms |
| Keep it in the batch's receipt | Only migrations have receipts, and a listing that only confirms a record writes none |
| A field in the bucket's tracking row | That row goes at a client's first delete, and a leader of 0.4.0 refuses unknown fields |
| **One tombstone under a reserved key, raised by a delete marker** | Chosen. It adds no message or kind of row. A leader of 0.4.0 keeps it like any marker, so only until `migration finish`, and logs it as the delete of an absent key |

It costs one write for each bucket of an import, and one read for each batch that meets stored keys. The mark covers the whole bucket, so an older file's changes are unsettled even for keys that the listing lacked.
Files that are imported oldest first never meet it. A command that takes no row leaves it alone, but otherwise an `--as-of` that was too late cannot be taken back. `load` needs no mark, because its files' time is already its records' version.

## Wrong guesses

- We meant to refuse every recursive `rm` in a migration. But that is how a trial is cleared away. Emptying a whole bucket now ends the migration first, which is as safe.
- We meant to refuse two whole exports of one history. Superseding all of the earlier is as simple, and gives the right result.
- Stored parts were first compared with a row's as they were read. A test with one part passed, and the model failed: a listed part has an offset, which is 0 only for the first.

## What is still believed

- Outside a migration nothing says who wrote a record, so a backdated put loses to a row that is dated between its two times. Doubting that would refuse every update by a file of changes.
- A file with no time of its own is believed about its rows' times. A rename in it needs `placedMs`, unless it brings back the stored object.
- A listing with times is taken as of its start. If a delete is undone while it runs, a log that ends between the two removes the record until the log's next rows come. Doubting that would leave every change during an inventory unsettled.
- A file need not list a whole bucket, so a key that a newer listing lacks can still come from an older one.

## Details that the manual leaves out

These held for 0.6.0.

### Import, load and export: keys that exist

A row replaces or removes an object only if the row is provably newer. Each write is conditional on the record's version.

| The row differs from the record, and is | Outcome |
|---|---|
| Newer | It is applied, unless both the row and its file are older than a listing that an earlier command imported into the bucket. |
| Older | It is superseded. It is unsettled if it comes from another cluster's export, or if its file was begun after the record's time and it has no `placedMs`, because an undelete looks like that. |
| Of the same time, or has no time | It is unsettled. |

Rows and records are compared by `placedMs` if they have it. A time in whole seconds equals any time within that second. Times prove nothing if either is in the future, or if both are in one minute and either may have lost its seconds.

    keys.csv:7: not imported: the key has another object, and no time shows which is newer

Check each such key in the store. If the record is wrong, import the key's current state with the present time as `placedMs`, or put it yourself if a client wrote the record.

A row describes the **same object** as the record if it has the same size and etag or, lacking an etag, the same size and time. The record then keeps any fields that the row lacks, unless the row is an export's.
A newer row of the same size with no etag and no data is unsettled if the record would lose anything. Some changes leave an object's time as it is, and so have their own rules:

- **Location, parts and attributes** change only by a newer row, and only if an import wrote the record during the present migration.
- **The storage class** changes by a row with the same time only if the record is from before the migration, and the file is no older than an imported listing. Outside a migration, times within a minute count as the same.
- **Headers** can be added to a record that has none, under the rule for classes or if an import wrote it during the migration.

An imported delete marker leaves a tombstone, and later imports compare their rows with it as with a record. A key that is merely absent from a newer file leaves no trace, so of several full inventories, import only the latest.

### Several rows for one key

A key's rows in one command are applied oldest first, by the rules above and these:

- If one row is unsettled, and no newer row outdates it, the key stays unchanged. So does a key with more than 64 MiB of rows.
- A newer row's location replaces one that came only from an older row.
- Of two classes with the same time, the later inventory's wins, or else that of the file that was named last.
- Files with the same time may have been written in either order. So if one ends on an older row with no `placedMs`, and its time is after the newest row, the key is unsettled. Name files oldest first, and give the earliest start as `--as-of`.
- A command takes only one export of each cluster, because an index does not order two exports if the voters went back to old disks.

- A row with the record's size and etag is the same object, and the record keeps any fields that the row lacks, unless the row is an export's.
- Such a row changes the location, parts or attributes only if it is newer, and an import wrote the record during the present migration.
- A delete marker leaves a tombstone. A key that is merely absent from a newer file leaves no trace, so of several full inventories, import only the latest.
- A key's rows in one command apply oldest first. Name files oldest first, give the earliest start as `--as-of`, and name only one export of each cluster.
