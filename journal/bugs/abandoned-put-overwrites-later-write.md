# An abandoned HTTP put overwrites a later write

- **Kind:** lost data
- **State:** narrowed
- **Found by:** independent model-run testing of clients and connectors
- **Cases:** clients/abandoned-put-overwrites-later-write

## How it showed

A put lay in the socket of a paused node. It replaced a write that was acknowledged 8 s after its caller had hung up.

## Cause

`Forwarder.handle` started the write's 5 s when the node read it.

## Fix

`WriteAge` counts the 5 s from when the request's last byte reached the machine, which the kernel keeps (`TCP_INFO`). That covers a pause and a full accept queue alike,
and the rounds of S3's `If-Match` lost their own timer to it. JSON's changes of voters go the same way.

Two other ways were dropped on paper. Refusing writes for a while after a stall of the event loop refuses fresh ones too, and has no right length. Looking only for the caller's close misses a caller whose machine died.
The kernel's time alone is not enough either: the end of a long body waits in the buffer of a caller that has closed, and arrives fresh. The close comes with it, so a write whose caller has closed is not begun.

The first form passed that age on as a duration. Independent model-run testing of it paused a busy listener between there and the client, where the time went uncounted. The client now counts from the same reading of the clock.

A request that is held on the way looks the same as a fresh one. For that a caller can send `x-quarry-deadline`. S3's `x-amz-date` cannot serve, since it may be 15 minutes off.

## Tests

`AbandonedWriteTest`, with a closed connection, an open one and a long body, and `QuarryClientTest.aForwardedWritesTimeRunsFromWhenItsAgeWasTaken`.

## Cost

One system call for each HTTP write. A caller that shuts its side of the connection straight after sending, and so never got a reply, may no longer get its write.
A pipelined write that waits 5 s behind others gets 503: 888 of 1,500 did, in one run on a loaded machine.

## What remains

The same testing showed two more. The kernel dates a connection and not a request, so a caller that gives up on a put and sends more on the same connection makes the put fresh. And without Netty's epoll library there is no such date.
A leader of 0.1.0 ignores the bound.

Without a deadline, a request held by a proxy or the network can take effect late. A Java write that ended as unknown has no bound against other clients' writes, and the manual promises none.
