# A client shed the reads of a few blocking callers

- **Found by:** CI, in `CommandHeapTest`. No release had it.

An `import` into a busy sole voter ended with "Reads are arriving faster than the nodes can answer them", though it has only six readers.

## Cause

Nodes now refuse reads that they used to queue, so even a few reads wait in the client. `LoadShedding` took any four samples of growth for a lasting excess, and readers that start one by one give it those.
The scripted cluster shows that. We infer that the import met it, since its run kept no trace.

## Fix and test

Shedding begins only above 32 unanswered reads, or when the client is full. Fewer wait until their deadline. `OverloadTest.aFewCallersThatJoinOneByOneWaitOutRefusals` fails without the fix.
