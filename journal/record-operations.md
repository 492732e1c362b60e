# Attributes, patches, checks and batches across buckets

## The problem

Ten tags of full length did not fit in user metadata, and changing one reset the object's time. A rename could not test its target, and reset the time too.
A write that only needed its key to exist had to name an etag, and so raced with every overwrite.

## Choices

| Question | Choice | Rejected on paper |
|---|---|---|
| Where do attributes lie? | In the record's section for location and metadata, as one more protobuf field. No store changed, and a record without them has the same bytes | A row of their own: a second lookup for each stat |
| How large? | 4 KiB, in the room that the framing of metadata can take but rarely does. So the largest record is as before | 8 KiB: a full batch would outgrow a request, and a batch of deletes could be too heavy |
| What is a patch in the stream? | A plain change with the same location, which the manual's rule for collectors already keeps. With `returnPrevious` it displaces nothing | A new kind: mirrors that did not know it would hold a stale version |
| A rename's missing target | `PRECONDITION_FAILED` | `NO_SUCH_KEY`, which already means the source |
| How does a check lock? | Exclusively | Shared: only exclusive rows add to a write's weight, so 1,000 checks would have passed for a single write |

## A hazard that the first version had

The manual tells a store to move a location in one write, and a collector to keep a blob that any key of the entry still names. A batch across buckets could follow the first rule and
still lose the blob: a collector that follows one bucket sees only the delete. We found this by reading the collector's rule, before it was released.
The leader now refuses a batch that puts a location in one bucket while it removes that location from another.

## What checks it

The simulator's `OpRules` and `ExactBuckets` model each operation. In the fault rig, `QuotaRaces` moves, renames and patches tokens in two buckets that are at their quotas, and audits snapshots.
It records no single write, so it would not notice a refusal that was not due; the simulator does. These operations were not timed by themselves.
