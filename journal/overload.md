# What an overload still costs

Independent model-run testing of the limits found six collapses in 0.6.0, with no wrong answer. Memory is bounded nearly everywhere, and waiting time almost nowhere.

| Collapse | State |
|---|---|
| Dead listeners' readers lock writers out | [Fixed](bugs/readers-take-the-writers-connections.md) |
| Clients stay stuck after a surge | [Fixed](bugs/late-calls-starve-the-client.md) |
| A lasting overload moves the leader again and again | [Narrowed](bugs/busy-leader-is-taken-for-hung.md). Each successor serves well until its merges fall behind. |
| With a timeout of 3 s, twice the peak leaves 1% of the goodput | Open. The client sends its oldest write first, so each leaves just too late, and the leader does all the work for it. `OverloadTest.atThreeTimesTheLeadersPeakMostOfThatPeakIsStillWritten` is expected to fail. |
| A flood of batches unseats one leader after another | Open. Refused batches are parsed first, and a full collection then outlasts the followers' patience. |
| A bulk job puts a small listener out of service | Open. The leader admits more than a listener can follow. |

The open ones need a leader that admits only what it can finish soon, and a client that sends only what can be answered in time. [A restart of all listeners](where-the-time-goes.md#the-restart) needs the same for reads.
