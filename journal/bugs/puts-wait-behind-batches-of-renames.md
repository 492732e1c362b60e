# A client's puts waited behind its batches of renames

Never released. Found by independent model-run testing of writes.

**How it showed.** A client kept 3,000 batches of 31 renames in flight, and its single puts took 1,040 ms. Beside batches of 32 they took 23 ms.

**Cause.** The leader counts the keys that a write changes, so it paced these batches as bulk writes. The client counted operations, and queued them with its ordinary writes.

**Fix.** The client counts a rename as two keys. That costs one pass over each batch.

**Test.** `WriteOverloadTest.oneCallersRefusedFloodAndRefusedBulkWritesDelayNoOtherWrite`, in the client.
