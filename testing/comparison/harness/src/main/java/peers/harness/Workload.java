package peers.harness;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/** Keys, values and the checks on every answer. A value holds its key's number and a version. */
final class Workload {
  static final int KEYS = 200_000;
  private static final int VALUE_BYTES = 100;
  private static final int SAMPLES = 1 << 22;

  /** Answers that are missing or belong to another key. */
  final LongAdder wrong = new LongAdder();

  /** Answers older than a write acknowledged before the read was sent. */
  final LongAdder stale = new LongAdder();

  private final Peer peer;
  private final byte[][] keys = new byte[KEYS][];
  private final int[] zipf = new int[SAMPLES];
  private final AtomicLongArray acknowledged = new AtomicLongArray(KEYS);
  private final AtomicLong versions = new AtomicLong();

  Workload(Peer peer) {
    this.peer = peer;
    double[] cumulative = new double[KEYS];
    double sum = 0;
    for (int k = 0; k < KEYS; k++) {
      keys[k] =
          String.format(
                  "/bucket-%05d_warehouse_events_dt=2024-06-01_part-%015d.snappy.parquet",
                  k % 40_000, k)
              .getBytes(StandardCharsets.US_ASCII);
      sum += Math.pow(k + 1, -0.99);
      cumulative[k] = sum;
    }
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < SAMPLES; i++) {
      int rank = Arrays.binarySearch(cumulative, random.nextDouble(sum));
      zipf[i] = (int) ((rank < 0 ? -rank - 1 : rank) * 104_729L % KEYS);
    }
  }

  Load.Operation preload() {
    return (n, reply) -> peer.create(keys[(int) n], value((int) n, 0), reply);
  }

  /**
   * Writes visit all keys in a scattered cycle, so two writes to one key are never in flight
   * together.
   */
  Load.Operation write() {
    return (n, reply) -> {
      long version = versions.incrementAndGet();
      int k = (int) (version * 7919 % KEYS);
      peer.put(
          keys[k],
          value(k, version),
          (ok, ignored) -> {
            if (ok) acknowledged.accumulateAndGet(k, version, Math::max);
            reply.done(ok, null);
          });
    };
  }

  Load.Operation read(int replica, Peer.Mode mode) {
    int offset = new SplittableRandom().nextInt(SAMPLES);
    return (n, reply) -> {
      int k = zipf[(int) ((offset + n) % SAMPLES)];
      long floor = acknowledged.get(k);
      peer.get(
          replica,
          mode,
          keys[k],
          (ok, value) -> {
            if (ok) check(k, floor, value);
            reply.done(ok, value);
          });
    };
  }

  private void check(int k, long floor, byte[] value) {
    if (value == null
        || value.length != VALUE_BYTES
        || ByteBuffer.wrap(value).getInt(0) != k
        || !Arrays.equals(value, 12, 12 + keys[k].length, keys[k], 0, keys[k].length)) {
      wrong.increment();
    } else if (ByteBuffer.wrap(value).getLong(4) < floor) {
      stale.increment();
    }
  }

  private byte[] value(int k, long version) {
    return ByteBuffer.allocate(VALUE_BYTES).putInt(k).putLong(version).put(keys[k]).array();
  }
}
