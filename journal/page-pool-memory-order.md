# The page pool's memory order

Readers of a listener's pages take no lock. This is a model-made reading of `PagePool` against the Java memory model. It found no fault. Nothing has run on a processor with a weak order.

| A reader must not | Because |
|---|---|
| Find a frame in a table and miss its bytes | The filler writes the bytes, and then the table's entry with release. The reader loads the entry with acquire |
| Copy a later filling's bytes and pass the check | Under the pool's lock, the entry is cleared and then the frame's stamp is raised. The filler has a release fence before its first byte. The reader has an acquire fence between its copy and its second look at the stamp |
| Take the stamp of a later filling | It looks at the table again after it has loaded the stamp |
| Be misled because frames [share stamps](grouped-runs.md#the-format) | Stamps only rise, so sharing can only make a reader start again |
| Use bytes that were not checked | `Prefetch` alone reads without a check, and returns nothing |

Reads from the disk complete through the system call `io_getevents`, and not through the shared ring.

`PagePoolTest.racingReadersNeverGetAnotherPagesBytes` races six threads over three frames. When each frame had its own stamp, it failed if the second look at the stamp was taken out. On x86-64 it cannot notice a missing fence.

## A model

[page-pool-model.cpp](page-pool-model.cpp) gives the protocol to Relacy, which runs it under the C++ memory model, with stale loads. One thread changes a page in place and drops it, one fills the frame with another page, and one reads.
Five million random executions had no torn or foreign page. The full search did not end in a minute. Leaving out any of six things failed:

| Left out | First failure, at execution |
|---|---|
| The filler's release fence | 56 |
| The acquire of the table's entry | 26 |
| The acquire of the first stamp | 54 |
| The second look at the table | 43 |
| The reader's acquire fence | 56 |
| The release of the table's entry | 276,986 |

It is a transcription, so it says nothing of a later change to `PagePool`, or of a fault in the JVM.
