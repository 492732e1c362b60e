# The smallest listener runs out of heap

- **Kind:** outage
- **State:** open, and a regression since `f710bc31`
- **Found by:** `SmallestListenerTest.itFollowsALongRunOfTheHeaviestOverwritesBesideLargeReads`, which is unchanged but now expected to fail

## How it shows

A listener with a heap of 64 MiB follows batches of about 9 MB and answers stats of 1,000 large records. It ends with `OutOfMemoryError`.
At `d44f472f` the test failed once under Maven, and six times in six with JUnit's console launcher and a larger class path.

## What is known

The cause is not found. In single runs with that launcher, twelve commits from `f710bc31` to `e208c4af` passed, and nine from `77ffdc49` on failed. We did not read why each of those failed.
Nothing in `77ffdc49` looks large, and `4135ecb9` passed once under Maven although it failed with the launcher. So the heap is probably just short, and the test may sometimes pass.

Suspects are what the listener now keeps on its heap: batches of up to 256 reads, remembered buckets and lists, and the journal of totals. A heap dump is the next step.
