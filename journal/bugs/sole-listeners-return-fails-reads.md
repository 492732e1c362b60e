# Reads fail when a sole voter's only listener returns

- **Found by:** [the benchmark of a cold listener](../at-the-limits.md#a-cold-listener), and model-run tracing of cold code
- **State:** open, with no test. `testing/bench/limits.py FOLDER cold` shows it.

A cluster had one voter and one listener, under 20,000 batched reads a second. The listener was away for 15 s. After it returned, 32,000 to 37,000 calls failed in each of three runs. With 0.6.0 none failed, and the slowest read took 1 to 2.8 s.

## Cause

It came with [the new windows and refusals](../reads-under-overload.md). By reading, the client leaves the leader as soon as the listener serves, and only followers or other listeners may relieve a cold one. Here there are none, so the backlog grows, and is shed.
The leader had answered those reads a moment before, and should go on while the listener is on trial. The change stays meanwhile, since the collapse that it ends was worse.
