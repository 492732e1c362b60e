# One long merge stopped a small listener

**Found by** independent model-run testing of overloads, with a bulk job beside the smallest advised listener.

**How it showed.** The listener fell seconds behind from time to time, and reads failed, though merges took a fifth of its core.

**Cause.** A merge into the base could take 256 MB, which is fifty of that listener's buffers. The flushes that arrived meanwhile filled every level above it, and then had to wait for its end.

**Fix.** A merge into the base takes in no further level or run beyond ten buffers. See [the options](../following-the-log.md#long-merges-on-small-listeners).

**Test.** `LongMergesTest`.

**Cost.** None that we could measure: merges wrote 716 bytes for each write, against 712.
