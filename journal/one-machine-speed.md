# Speed on one machine

The final figures are in [docs/performance.md](../docs/performance.md). This is how they came about, and why the floor
at 50 million keys and two goals beside the peers are missed. Unless it says otherwise, a figure is from one run on an
idle 32-core machine.

## What the burst means

The mix doubles for 1 s in 30, and that second holds a fifteenth of all requests. So a p99 at 200,000 reads/s is really
a test at 400,000 reads/s and 40,000 writes/s, on six listener cores that each also apply every write.

The baseline cost a listener about 0.9 core before any read, and 16 µs a read (busy machine). Half of its profile was
RocksDB lookups, which [the copy in memory](reads-from-memory.md) removed. After that, a listener at 150,000 reads/s of
its own (`4a09c85`) spent its CPU on:

| | Share |
|---|---|
| Finding rows and building replies; half of that is copying tree pages from memory | 44% |
| Applying writes | 19% |
| Sockets, parsing and parking on the request loops | 18% |
| Checks and the log stream | 11% |
| Pages of 1,000 | 6% |

## Tried

- **Fewer entries.** A follower used 0.7 core at 20,000 writes/s, over 30 µs a write against about 6 at the peak, so the
  cost was per entry. Holding an entry back only while another awaited its commit (`fd11bf4`) did little, since commits
  take about a millisecond. Gathering writes for up to 2 ms under load (`ddcc4d7`) took followers to 0.55 core, and
  raised the write median in set-up A from 2.1 to 3.2 ms. Other changes landed between those measurements.
- **Short scheduler slices** (`1f6a9b5`, removed in `0434d9c`). A read passes through five threads, and Linux may keep
  each waiting for 2.8 ms on a busy core. Asking for 0.2 ms slices should have cut the tail. It never did:

  | Read p99 in ms; cores per listener | Short slices | Default |
  |---|---|---|
  | 120,000 reads/s from RocksDB | 259; 1.77 | 155; 1.64 |
  | 200,000 from memory, `4a09c85` | 524; 1.52 | 57; 1.55 |
  | 200,000 from memory, `8f7ee6c` | 1,286; 1.70 | 67; 1.36 |

  In the last two pairs the short slices ran first, just after loading, which counts against them. With no sign of a gain
  we removed them. Lower priority for compaction and the compiler stayed, and was not measured on its own.
- **The change stream in wire form.** Three views each read the stream, and building its messages was 5 to 13% of the
  CPU of the listener that fed them. It is now 1 to 3%.
- **The collector:** see [jvm-flags.md](jvm-flags.md).
- **The generator.** Once a backlog formed, its own pauses grew from 2 ms to over 100 and kept the backlog alive, so a
  near miss read as seconds. Its I/O threads were also about three quarters busy in the burst. It now has twice as many.
- **Sorting each batch before RocksDB** showed nothing in a loop of its own below 20,000 rows (busy machine).

## What remains

**50 million keys.** An ordinary second at 150,000 reads/s already has a p99 of about 8 ms with a median of 2.6, while
listeners use 1.2 of their 2 cores. A million keys at 50,000 reads/s show the same 6 to 9 ms, so it is not the data.
That leaves no room for the burst. We did not isolate it. The candidates are young collections (2 to 5 ms in the last log
that we read), the generator's 1 ms tick and 2 ms pauses, and waiting for a core. Timing one read through each thread
is the next step. The goal of 600,000 would also need each further read to cost about 3 µs, against 8 to 9 now.

**Reads per CPU-second, 1.6 times the peer's.** About half of a request loop's time is the cache lookup, which is
mostly waiting for memory. A listener also spends over a quarter of its CPU storing writes in RocksDB, where the peer
puts them in a map.

**Peak writes, level with the peer's.** The five voters fill their eight cores (7.5 used). About 70% of a follower's CPU
goes to sorting rows, inserting them into RocksDB and flushing, none of which the peer does. Twice the peer would leave
3 µs a write for each voter, which is less than that alone costs. The peer was faster here than in its first
measurements (122,000 to 167,000), because we added a step with 16,384 writes in flight for both.

**Bulk deletes.** Voters apply faster than two-core listeners, and listeners may never hold up writes. So a writer at
full speed leaves them behind, and default reads wait. Slowing the leader for listeners was not tried.
