# One malformed frame could exhaust a crowded leader's heap

Never released. Found by independent model-run testing of writes.

**How it showed.** While a leader was refusing writes, two frames of 16 MiB ended it with `OutOfMemoryError`.

**Cause.** The look that comes before parsing built the write's id as a message, before the frame had been weighed. Protobuf keeps unknown fields, at over a hundred times their size.

**Fix.** `WriteOutline` reads the session from the stream, and skips the rest. That costs nothing.

**Test.** `WriteOutlineTest`.
