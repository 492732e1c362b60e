# Packing a listing's page

## Problem

Under the mix a listener sent 600 bytes for each read, and took 135. A stat's reply is about 80. The rest was lists: a tenth of the reads,
but three entries for every read, each with its whole key and an etag of 32 hexadecimal digits. At 20,000 reads/s that is 12 MB/s, and on machines
whose traffic goes through a tunnel, [a byte sent costs 23 ns](read-checks.md#a-wait-at-every-level): over a quarter of a one-core listener.

## Options

| | Bytes a listed object | Why not |
|---|---|---|
| As before | About 165 | |
| LZ4 over the reply | Not built | It would run after the page had been built whole, and cannot halve hexadecimal digits |
| The stored row, copied as it is | About 10 fewer than chosen, by counting | The stored format would become a wire format, which every client must follow |
| **A protobuf entry that names what it shares with the one before** | About 70 | |

The request asks for the form, and not the connection's `Hello`. So the JSON and S3 front ends, which read pages in the same process, and programs that
send raw requests, get what they got before, and no connection has state for it. A node of 0.1.0 ignores the field, and the client reads either form.

A long page is built in turns, with other listings in between. The first name of each turn is sent whole, so that a paused listing keeps no more than it did.

## Result

From the kernel's counters for a listener's sockets, with TLS and 5 million keys:

| | Bytes sent for each read |
|---|---|
| Before | 600 |
| Packed (`b60e73a`) | 313 |

The second run had more checks for each read, whose bytes are counted too. The number of packets does not change: it follows the bursts in which a client sends,
and was 0.06 out and 0.09 in for each read on the one-core listener, half of those out being bare acknowledgements.
