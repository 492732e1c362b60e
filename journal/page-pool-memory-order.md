# The page pool's memory order

Readers of a listener's pages take no lock. This is a model-made reading of `PagePool` against the Java memory model. It found no fault. Nothing has run on a processor with a weak order.

| A reader must not | Because |
|---|---|
| See a stamp and miss its tag or bytes | The filler writes both, and then the stamp with release. The reader loads the stamp with acquire |
| Copy a later filling's bytes and pass the check | The stamp is cleared first, under the pool's lock, and the filler has a release fence before its first byte. The reader has an acquire fence between its copy and its second look |
| Take a later filling for the one that it opened | Stamps never repeat |
| Be misled by `Table.frames`, which is a plain array | It is only a hint: the frame's tag decides |
| Use bytes that were not checked | `Prefetch` alone reads without a check, and returns nothing |

Reads from the disk complete through the system call `io_getevents`, and not through the shared ring.

`PagePoolTest.racingReadersNeverGetAnotherPagesBytes` races six threads over three frames. It fails if the second look at the stamp, or the comparison of tags, is taken out. On x86-64 it cannot notice a missing fence.
