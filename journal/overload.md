# What an overload still costs

Independent model-run testing of the limits found six collapses in 0.6.0, with no wrong answer. Memory was bounded nearly everywhere, and waiting time almost nowhere.
[One admission for writes](write-admission.md) and [windows for reads](reads-under-overload.md) now bound the waits.

| Collapse | State |
|---|---|
| Dead listeners' readers lock writers out | [Fixed](bugs/readers-take-the-writers-connections.md) |
| Clients stay stuck after a surge | [Late calls](bugs/late-calls-starve-the-client.md) were one cause. We called it fixed then, but a later run failed 46,443 calls from 15 to 40 s after the surge. That was never traced. It has not shown since the client's writes got a window. |
| A lasting overload moves the leader again and again | [Fixed](bugs/overloaded-leader-starves-its-store.md) |
| With a timeout of 3 s, twice the peak leaves 1% of the goodput | [Fixed](bugs/overloaded-writes-all-leave-too-late.md) |
| A flood of batches unseats one leader after another | [Fixed](bugs/flood-of-batches-unseats-leaders.md) |
| A bulk job puts a small listener out of service | [Narrowed](bugs/bulk-job-outruns-the-listeners.md). The listener stays in service, but in one run of three the client shed 3% of its reads. |

**We meant to end with fewer mechanisms, and ended with more.** `WriteInbox`, `MergeDebt`, `ListenerShortage`, `PacedReads` and several queues went. The admission, its paces, the client's lanes and the log's leases came.
Reads and writes still have a window each in the client, which could be one.
