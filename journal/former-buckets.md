# Keeping a name's earlier bucket from its next tenant

Rights go by a bucket's name, and the log holds a day of changes. So a name's next tenant could read the keys and bodies of the last one. The fix had to leave no silent gap, trust no clock, and need no new format.

The log does not say when a credential began, since `credentials add` works on files alone.

| Option | Verdict |
|---|---|
| Hide what precedes the certificate's date | It trusts a clock, and a tenant that replaces its token gets a silent gap. |
| Hide the changes of deleted buckets | A silent gap for a tenant that makes its own bucket again. |
| Refuse every change of a deleted bucket | Safe, but a tenant's mirror would rebuild each time it deleted a bucket, and its collector would miss the last blobs. |
| Compare the author's name in the log with the reader's | A credential's name can pass to another customer too, and most readers never write. |
| Log each credential's first use | It survives restarts, but a read would need a write, and every replica would hold a setting for each tenant. |
| **Refuse them, unless the node saw the credential before the change** | Kept. A credential that existed then could have read the change then. |

None but the last was built, so there are no timings.

## The rule

A node notes the index at which a tenant's key id first opened a pin or read changes. Later entries cost one comparison each.

For an earlier entry, each of its buckets must still exist, with an id that is no higher than the entry's last serial. An id is the serial of the bucket's creation, so no new row was needed. That costs up to two reads of rows for each bucket in such an entry.

Two cases need more:

- One entry can delete a bucket and make it again. Changes before the bucket's own row in that entry count as the earlier bucket's.
- The removal of an upload's parts can outlast its bucket, and names its key. If any removal was under way when the node first saw the tenant, the upload's id is compared with the bucket's as well.

The refusal is `CURSOR_COMPACTED`, since consumers of every release already answer that by asking other nodes and then taking a snapshot.

## What it costs

A tenant's reader must take a new snapshot if its cursor precedes a deletion of its own bucket, and no node has seen it since before that cursor: after a new token, or a restart of every node.
Its collector then misses those blobs. A credential for all buckets can still read them.

## What remains

- A credential that is issued while the earlier bucket exists has rights to it. So has one that makes a stale read on a node that has yet to apply the deletion, which the lag limit bounds.
- By reading, a bucket that is deleted during a migration leaves its tombstones. The name's next tenant can ask whether a key that it names has one.
- Remembered answers go by a credential's name. By reading, a new holder of that name who repeats an idempotency key within their lifetime gets the earlier outcome, or a refusal. Neither holds a key or a record.
