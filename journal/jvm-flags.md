# The collector and its flags

A default read passes through a listener and a majority of voters, so a pause on any of them is in somebody's
latency. A listener has two cores in our targets, so a concurrent collector's work comes straight out of its reads.
Each row is one run on an otherwise idle 32-core AMD EPYC virtual machine.

## Set-up A, at `eac27f8`

| Flags | Reads/s within 10 ms | Reads per replica CPU-second | Peak writes/s |
|---|---|---|---|
| G1, adaptive, 5 ms goal | 699,000 | 276,000 | 205,000 |
| G1, fixed 512 MiB young, pre-touched | 549,000 | 272,000 | 190,000 |
| Parallel, the same sizes | 546,000 | 288,000 | 206,000 |
| ZGC | 475,000 | 201,000 | 178,000 |

The first column is noisy with 2.5 s steps. Only ZGC's loss is clear.

## The mix at 120,000 reads/s on 25 million keys, at `2b744cf`

Listeners still read from RocksDB then, and were near their limit, which is where a collector shows. All but the first
row also give native memory huge pages.

| Flags | Usual p99 of a second | p99 in the burst | Young pauses | Other |
|---|---|---|---|---|
| G1, adaptive | 9-14 ms | 313 ms | 2.5-5 ms, twice a second | A marking cycle every few seconds, with a 4-5 ms remark |
| **G1, fixed 256 MiB young, 8 MiB regions** | 7-11 ms | 135 ms | 3-9 ms, every 1.3 s | |
| Parallel, 256 MiB young | 7-12 ms | 142 ms | 4-9 ms, every second | Promotes 4 MB/s, so a full collection every few minutes |
| Serial, 32 MiB young | 7-14 ms | 169 ms | 1.1-1.6 ms, seven times a second | The same, sooner |
| ZGC | seconds | | | Both cores full; 124,608 reads refused |

We had expected ZGC to win on tails. Its barriers and concurrent work took the little CPU that was left.

The marking cycles came from the caches. Their arrays were larger than half a region, so G1 treated each as humongous,
and together they kept the heap above its threshold. Larger regions and a fixed threshold ended that. G1 was kept over
Parallel because it never needs a full collection, which on a leader would look like a failure.

## Fresh pages

Once the log's tail had left the heap, young pauses were either 2 to 3 ms or 9 to 30, on voters and in the generator alike.
The long ones promoted into a huge page that had never been touched, which a virtual machine's host can take 8 ms to supply.
Heaps are now touched at the start (cd662e3), and the pauses on separate machines were then 2 to 3 ms. That costs a second or
more at each start, and memory that might never have been used. So a local cluster's heaps together get at most a quarter
of its machine.

## Huge pages for native memory

Where the system gives huge pages only on request, as here, the JVM's flag covers the heap alone.
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` covers RocksDB and the listener's copy of the rows. It made no difference that
we could measure to inserts into RocksDB's write buffer (3.2 to 5.1 µs a row either way, on a busy machine), but took
a read of the mix from the copy from 4.7 to 3.9 µs. That was in a driver. In a real listener it
did not reach the copy [until that became one block](reads-from-memory.md#sixteen-reads-at-once).
