# Shipping the JVM's profiles

## Problem

A new leader runs code that it has never run, and a restarted listener all of its code. [A trial](fifty-million-on-machines.md#the-jdks-ahead-of-time-cache) of the JDK's
ahead-of-time cache halved a new leader's write p99. But a cache fits one JDK and one set of jars, and is written only when a trained process exits.

## Who trains

| Option | Verdict |
|---|---|
| The build, with the cache in the release archive | Useless on any other build of the JDK, and it would add two minutes to the README's first command |
| Each node, on its own traffic | A follower never learns the leader's code, which is the point. A node that is killed writes nothing |
| One process that runs every role, for one cache | Calls that have one target on a real node would be compiled for two. Not built |
| **`quarry-meta train` at installation** | Chosen. It runs the real `node` command under the mix, and makes a cache for each role |

The recorded voter leads and follows by turns of 5 s. A profile of either role alone would have the compiler leave out the other's branches, and throw its code away in
the failover. The recorded listener has a small pool, so that it reads from the disk too. Training has no TLS, and does not overload the disk, so those paths are still learned in service.

## The JVM runs stale code

We assumed that the JVM refuses a cache when a jar has changed, as it does for a class-data archive. On Temurin 25.0.3 we trained a one-class program, rebuilt its jar with
other text, and got the old text with no warning. After a fix was copied over an installation, a node could have gone on running the bug.

So the script names the caches' folder after a checksum of the JDK's release file, our jars' contents, and the other jars' names and sizes. Reading all 138 MB instead took 0.26 s
at each start. `.ci/release` changes a jar, and checks that its classes are then read from the file.

Two more things made a copied installation lose its cache. The JVM expands `lib/*` in the folder's own order, which can differ between disks, so the script sorts the jars. And in another
folder the JVM does compare the jars' times, so a copy must keep them. It then says so in the log, and runs without the cache.

## What it gains

A restarted listener with 300 million keys is ready 0.3 to 1.5 s sooner. It does not cure the first second in which the rates double, where the JVM meets new branches and
[compiles again](small-listeners.md). With enough memory, [the shipped flags and caches did best](cost-in-memory.md) of three variants. The made-up writes
[still pay](leaders-packets.md) beside it, so both stay.
