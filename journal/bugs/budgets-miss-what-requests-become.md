# Budgets of memory miss what requests and data grow into

- **Kind:** crash or hang
- **State:** open
- **Found by:** independent model-run testing of stores, listeners and heavy loads
- **Cases:** stress/bursts-of-puts-kill-the-smallest-listener, store/long-folder-names-exhaust-a-listeners-heap, fleet/children-that-fall-behind-kill-a-small-relay, store/one-packet-of-lists-exhausts-a-listeners-heap, store/lists-waiting-for-the-disk-fill-a-small-heap, stress/pinned-bucket-details-exhaust-a-listeners-heap, stress/one-list-of-buckets-kills-the-smallest-listener, stress/forwarded-previous-records-exhaust-a-listeners-heap, stress/opening-pins-exhausts-a-listeners-heap, archive/export-of-many-policies-exhausts-its-heap

## How it showed

Listeners with small heaps exited with `OutOfMemoryError` under valid requests. After bursts of puts, one did so at every restart. `export --archive` exhausted 1 GiB over 36,000 buckets with 30 KiB of settings each.

## Cause

- Every replica keeps idle clients' unsettled answers in its heap, and `Run.readRoot` keeps each index page's first key. Nothing counts either.
- Each `ChildFeed` fetches its own copy of a large entry. That case's control also lost listeners once, so it may have a second cause.
- `PlainAnswers` limits pages in their grouped form, and `LoopReader` lets 8,192 reads wait, whatever the heap.
- Each pinned page of buckets replays the whole `UsageJournal`.
- ListBuckets' XML, forwarded `previous` records and a pin's settings are not reserved before they are made.
- `Exporter` held every bucket's settings at once. That is fixed: `BucketSpool` keeps them on the disk. `import` still holds them all.
