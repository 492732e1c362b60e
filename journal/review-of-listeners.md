# A review of the format level, histories, reads, catch-up and the listener store

This review is model-labelled. Its author wrote none of the code, read it line by line, and tried to build a schedule that
breaks a promise. It found none that loses an acknowledged write or gives a stale default read within one history. All
four findings need a second history under one cluster id. Each has a test that fails without its fix.

## Findings

| | Schedule | Fix | Test |
|---|---|---|---|
| 1 | A listener of 0.1.0 starts on this release beside voters that were created again. Its live store is empty while it converts, so the fence and the checks take it for a new listener. Told that it is behind, it restarts its log and deletes the conversion, which may be the last copy. If the new log is shorter, its checks are answered, and would open the gate on the old rows once they are installed | The fence, the checks and the start of the log go by the conversion's basis | `TwoHistoriesTest`: `aReleasedListenerKeepsItsDataWhileItConverts` |
| 2 | A listener is fenced out, and still knows another listener's address. That one is emptied and fills from the new history. It has applied nothing, so its messages name no history, yet it says "you are behind" and passes its checkpoint on. In the test the first listener's log went from index 17 of its own history to 207 of the other | A replica with data does not take "behind" from such a node. A checkpoint is judged by its own basis | `anEmptyListenerCannotPassTheOtherHistoryOn`, `HistoryFenceTest` |
| 3 | An operator regrets `upgrade`, and restores a backup with 0.1.0. A client or mirror sends its history id, which was listed as safe to ignore. The old node answers from the other log | The client sends an old node no request with an id | `QuarryClientTest`: `anOldNodeIsNotAskedForAHistoryThatHasAnId` |
| 4 | After that restore, a listener at level 2 is left running. Each voter that moves to this release takes the listener's notice, and shuts the old voters out for good, though nobody ran `upgrade` | A voter takes the level only from a voter. It stores nothing that a listener sends, so the notice still precedes the data | `PeerNetworkTest` |

For 2 we considered having an empty node name the history that it is copying. But it also hears from the fenced listener,
so it would need a rule for whom to believe, and a wrong belief would fence it out too. The chosen fix has a price. If every
place in the tree is below an empty listener, a late listener that has data waits until one of them has filled.

The test of 1 showed a second fault. After a power cut a converting listener's log can end before its rows, and it then
followed the tree from that earlier entry. Now its log restarts at the rows, as it does for a store that is live.

`PagePool.free` looked a page's frame up twice. A `statMany` that has failed gives up its view while its other pages are still
being read, so a late page could arrive between the two, and another page's frame would be freed. It now looks once.
No test can force that moment.

## Left open, and since closed

| Point | Now | Test |
|---|---|---|
| A listener at level 2 from another history raised any listener that it reached | A listener's notice takes effect with its first feed or chunk, which it sends only to a node that follows it. So the notice still precedes the data | `PeerNetworkTest` |
| A conversion that met a damaged table deleted the old store | What is left of it goes to `damaged/conversion` | `ListenerCopyTest` |
| Runs that a crash or a full disk cut short stayed until the conversion ended | Each attempt first deletes them | `CrashTest` |
| A reply's callback that threw would have hung the loop's other reads | `LoopRead` reports it and goes on. `AioQueue` reaches callbacks only through that | `LoopReaderTest` |

## Left open

A node of 0.1.0 ignores a cursor's hash, so in a mixed cluster that test depends on who answers. Refusing old nodes would stop the stream until one is upgraded.

## Schedules that held

| Part | Tried |
|---|---|
| Format level | A raise while a link is being dialled, on a link that crossed another, and on the bulk lane. A leader that dies between the notice and the entry. An emptied node between an old listener and a raised cluster. An old node asking a listener for runs. A credential limited to buckets at an old node, which cannot parse its role. Authors, owners, settings, content types, `log/trimmed` and self-checking tables each wait for their level |
| Fields at any level | `caller`, its key id and secret, and `sender` are judged by the node that forwards. `decide_by` is documented as needing a new leader. An old node refuses `upgrade` |
| Freshness | A read behind a parked one, a wake-up between the look and the flag, a pin below `minIndex`, a cursor with the top bit set, a poll that outlasts the lag limit, a history id that the node has yet to apply |
| The log's backlog | A follower with a stalled disk: the leader's window drains only by durable acknowledgements. A listener stops acknowledging, and a leader stops applying |
| Saved positions | A watch resumed inside an entry, after an empty page, and with a filter |
| Catch-up | A release before, during and after an install that fails. The same checkpoint staged twice. A verify that races with the next staging. A log that restarts during assembly or conversion |
| Conversion | A crash between any two renames, from the old folder's move to the pointer's advance. A table dropped above an older version of its row, which stays within the dropped range |
| Listener store | The manifest against the deletion of its runs, and against a flush in the middle of an apply step. A frame refilled between the reading of its stamp and its tag. A direct read whose view or loop has gone. A delete dropped above a level that holds the key. A pin that outlives its write buffers. A listing that lacks a page between two entries |

These were reasoned from the code, not run. Page packing, filters, and the quorum rules were not read.

## Two changed tests

`StatusPageTest` now shows its token prompt with one listener, since none is no longer healthy. A new case covers none, so
it is as strict. `Calls.copyTree` skips a file that vanishes during the copy. Only an open RocksDB deletes files then, and only
obsolete ones; a missing folder still throws. It is as strict too.

`UpgradeTest` failed once here. It compiled its program against the packaged jars, which `mvn test` on a fresh clone does not
build. It now uses its own class path, and asserts the same.
