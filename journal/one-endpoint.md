# One endpoint for jobs

**Problem.** GetObject on a listener gives 403 for any object whose data is in Quarry, and pyarrow and Hadoop take one endpoint. So no
job that reads data could use a listener.

| Option | |
|---|---|
| Listeners fetch the data | Puts terabytes through nodes that are sized for metadata |
| Listeners redirect to Quarry | The signature covers the host, so each SDK would have to sign again. Not tried |
| **A proxy that routes by method and query** | Chosen. It changes nothing that is signed |

The proxy lists the parameters that may go to a listener, and sends any other to Quarry. The reverse list would send S3's next
subresource to a 501. With no listener ready it uses Quarry, which had all that load before.

The first health checks all failed with "invalid response": given a `port` of their own, HAProxy's checks stop using the server's TLS
unless told `check-ssl`.

## Keys

| Option | |
|---|---|
| Quarry derives secrets from the root secret | Quarry must change, and every tenant needs new keys |
| Copy `keys.env` into Quarry | Works, and is documented, but tenants still need new keys |
| The proxy checks and signs again | Listeners would no longer know the tenant |
| Log Quarry's secrets, encrypted | Spreads by itself, but puts secrets in every log, checkpoint and old disk |
| **A file of adopted keys on each node** | Chosen. It travels as the root secret does. Each key borrows a credential's id, so revocation, which is the urgent case, goes through the log |

The file ends with a marker because a line cut short would lose its bucket patterns, and so open every bucket.

## Planning 100,000 files

SeaweedFS 4.18, one voter, two listeners and HAProxy 2.6 on loopback with TLS, on a 32-core machine with a load of 30 to 55.

| | Direct | By the proxy | Ratio |
|---|---|---|---|
| pyarrow, listeners just started | 4.69 s | 2.30 s | 2.0 |
| pyarrow, listeners warm | 4.65 s | 1.81 s | 2.6 |
| The same 100 pages, fetched and not parsed, warm | 3.13, 3.09, 2.87 s | 0.39, 0.39, 0.43 s | 7.9 |

The aim was five times for pyarrow. It spends 1.4 to 1.6 s of its own CPU, so a server that took no time would give about three. Of a
page's 3.7 ms, the proxy takes 1.1, and a bare HEAD takes 1.6 on this machine. That floor was not profiled.

## The front ends' cost

Thread CPU time through the codec and front end on an `EmbeddedChannel`, with a prepared reply: the best of eight rounds, in three runs
with the old and new builds side by side. The bodies were the same, by hash.

| | Before, µs | After, µs | Allocated |
|---|---|---|---|
| HeadObject | 8.6, 7.7, 8.3 | 7.7, 5.4, 6.4 | 9.9 to 8.1 KB |
| ListObjectsV2, 1,000 keys | 725, 581, 626 | 311, 234, 280 | 1,235 to 445 KB |
| The same, URL-encoded | 792, 581, 791 | 275, 383, 292 | 1,520 to 446 KB |
| JSON `list` | 542, 454, 477 | 437, 308, 351 | 801 to 118 KB, mostly from writing outside the heap |

A list turned UTF-8 into messages, strings, a builder and UTF-8 again. `ListedPage` now reads the wire form in place. JSON still goes through
Jackson's generator, for its escaping. HeadObject's profile had no single cause: lookups by name (6%), lower-casing each header, a
calendar for the date (3%), and copying the headers to drop an empty body (2%). Netty's check of reply headers (6%) stays, as a second guard.

## `If-Match: *` on writes

S3 documents it for deletes. A new condition in the protocol would need format level 2 and every front end. In its place the gateway stats the
key and writes on condition of the etag that it found, and starts again if that has changed. Each answer is true of one moment, the stat's or
the write's, so no false 412 is given. After five lost races it answers 409, as S3 does for conflicts. Lists of etags come free.
