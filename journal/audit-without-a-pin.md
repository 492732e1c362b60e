# An audit holds no pin

## The problem

An audit read the whole store at one index, under a pin. At two billion keys a listener needed four to eight hours, and its merges rewrite the base in far less. So by calculation the pin kept a second copy of the store for most of the time: 118 bytes a key, against 59.
The pin also ended after 12 hours. So the audit hurried when it was late, taking up to a quarter of a listener's core and half of a voter's, and past about ten billion keys it could never end.

## The design

The digest is a sum over rows, so it can be kept for a prefix of the keys. `RunningDigest` holds the sum of the rows below the audit's cursor. Each apply step adds what its changes below the cursor gained, and each audit step adds the next few hundred rows from the newest view.
When the cursor passes the last row, the sum must equal the digest that the leader logged at that very index.

- Writes that are applied while a step reads are kept, up to 1 MiB, and added if they lie in its range. If more arrive, only that step is read again, with half as many rows.
  At first the step kept its size. So an audit stood still, without a word, if about 10,000 keys changed during each step, as they can while a voter reads 10,000 rows from a busy disk. Steps now grow back by an eighth at a time.
- The audit's thread has the lowest priority, so the two sides share no lock. Each replaces an immutable state by compare-and-set.
- A wrong verdict would make every node drop its store. So each apply step also checks that its changes add up to the change in the logged digest. If they do not, the audit starts again under a pin.

The hard part was the digest of a replaced row. The log leaves out an old record's inline body, and replicas apply without reading.

| Option | Verdict |
|---|---|
| The leader logs that digest, in 9 bytes, only for a record that had a body | Chosen. Below format level 4, removing such a record [starts the audit again under a pin](bugs/audit-never-ends-below-level-4.md) |
| The apply step reads the old row | A listener applies on the thread that answers read checks, which must not wait for the disk |
| The audit reads it later, from a view that the apply step kept | With 100 such deletes a second and a starved audit, views pile up. Dropping them loses hours of work |
| Give the payload's unexplained remainder to the side of the cursor that has all its possible inline records | Needs no new format, but by our estimate two such records on both sides share an entry several times a second at that rate |
| A pin that gives up the runs behind the cursor | Everything ahead of the cursor is still held twice within the first hours, so the peak stays |
| A digest for each run, made by the merge that writes it | Proves the runs against the merge, but not against the log, unless dropped rows are summed too. It would not serve voters |

## What it gains and costs

These are by calculation. No store of that size has been audited.

- The disk holds nothing for the audit.
- `AuditPace` is gone. Every audit takes a twentieth of one core, however long that makes it: about 11 hours for two billion keys at 1 µs a row.
- While an audit runs, applying a write costs two more hashes and one small object. Decoding now copies an old value of over 128 bytes whole, to hash it, before it keeps the head.

## A wrong guess

The first version read from the view that was last published. `RowKindsTest` damages a store behind that view, and the audit passed it. An audit now publishes a fresh view as it starts, as taking a pin did.

`AuditTest` has the seeded model. `AuditUnderLoadTest` runs both real stores beside writes.
