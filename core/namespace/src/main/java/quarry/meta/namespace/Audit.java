package quarry.meta.namespace;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.codec.RowScope;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.read.Pins;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.state.RunningDigest;
import quarry.meta.namespace.state.StorePosition;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreView;

/**
 * Checks one replica against the log: reads every row of data into a {@link RunningDigest}, and
 * compares that with the digest that the leader logged. It holds no view between its steps, unless
 * the log lacks the digest of a replaced row, as it can below format level 4. Then it starts again
 * under a pin. The caller sets the pace. One thread at a time.
 */
public final class Audit implements AutoCloseable {
  /** How an audit stands. */
  public enum Verdict {
    RUNNING,
    MATCHES,
    /** The replica must stop serving and fetch a fresh copy. */
    DIFFERS,
    /** The namespace was closed, a later audit began, or its pin was refused or lost. */
    UNCHECKED
  }

  /** A stat also relies on indexes and filters that a cursor passes by, so some rows get one. */
  private static final int ROWS_PER_LOOKUP = 256;

  private final AppliedState state;
  private final Pins pins;
  private RunningDigest running;

  /** 0 while it has no pin. */
  private long pinId;

  private long index;
  private long rows;
  private Verdict verdict = Verdict.RUNNING;

  /** Halves whenever writes overtake a step, and grows slowly otherwise. */
  private long rowsInTime = Integer.MAX_VALUE;

  Audit(AppliedState state, Pins pins) {
    this.pins = pins;
    this.state = state;
    this.running = state.startDigest();
  }

  /**
   * Whether a store that no namespace has open has the count and digest that the leader logged.
   *
   * @param splits rising keys that cut the store into ranges, which the threads read side by side
   */
  public static boolean matches(OrderedStore store, List<byte[]> splits, Executor threads) {
    List<byte[]> ends = new ArrayList<>(splits.stream().filter(RowScope.DATA::includes).toList());
    ends.add(RowScope.DATA.end());
    CompletableFuture<Sum> sum = CompletableFuture.completedFuture(new Sum(0, 0));
    for (int range = 0; range < ends.size(); range++) {
      byte[] first = range == 0 ? RowScope.DATA.first() : ends.get(range - 1);
      byte[] end = ends.get(range);
      sum =
          sum.thenCombine(
              CompletableFuture.supplyAsync(() -> Sum.of(store, first, end), threads), Sum::plus);
    }
    Sum found;
    try {
      found = sum.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof StoreException failure ? failure : e;
    }
    try (StoreView view = store.view()) {
      Totals logged = StorePosition.decode(view.get(StorePosition.key())).totals();
      return found.equals(new Sum(logged.objects(), logged.digest()));
    }
  }

  private record Sum(long objects, long digest) {
    static Sum of(OrderedStore store, byte[] first, byte[] end) {
      long objects = 0;
      long digest = 0;
      try (StoreView view = store.view();
          StoreCursor row = view.cursor(first, end)) {
        while (row.next()) {
          objects += RowKind.of(row.keyBuffer()).codec().objects();
          digest += digestOf(row);
        }
      }
      return new Sum(objects, digest);
    }

    Sum plus(Sum other) {
      return new Sum(objects + other.objects, digest + other.digest);
    }
  }

  private static long digestOf(StoreCursor row) {
    long keyHash = RowKey.hash(row.keyBuffer(), row.keyLength());
    return RowKey.digest(keyHash, row.valueBuffer(), row.valueLength());
  }

  /** Returns the index at which it last read, or gave its verdict. */
  public long index() {
    return index;
  }

  public long rowsRead() {
    return rows;
  }

  /** Reads up to {@code maxRows} more rows. May wait for the disk. */
  public Verdict step(int maxRows) {
    if (verdict == Verdict.RUNNING) {
      byte[] from = running.end();
      if (from == null && running.lacksOldDigest()) {
        from = startAgainUnderPin();
      }
      try (NamespaceView view = pinId == 0 ? state.views().acquire() : pins.acquire(pinId)) {
        int most = (int) Math.min(maxRows, rowsInTime);
        verdict = view == null || from == null ? Verdict.UNCHECKED : read(view, from, most);
      }
    }
    if (verdict != Verdict.RUNNING) {
      close();
    }
    return verdict;
  }

  @Override
  public void close() {
    running.finish();
    pins.release(pinId);
  }

  /** Returns where to start, or null if it gets no pin. */
  private byte @Nullable [] startAgainUnderPin() {
    try (NamespaceView view = state.views().acquireLasting()) {
      if (view == null || (pinId = pins.open(view, Pins.MAX_LEASE.toMillis())) == 0) {
        return null;
      }
      running = new RunningDigest(view.position());
      return running.end();
    }
  }

  private static boolean isFoundByKey(NamespaceView view, StoreCursor row) {
    byte[] value = view.rows().get(row.copyKey());
    return value != null
        && Arrays.equals(value, 0, value.length, row.valueBuffer(), 0, row.valueLength());
  }

  private Verdict read(NamespaceView view, byte[] from, int maxRows) {
    index = view.index();
    long digest = 0;
    int count = 0;
    try (StoreCursor cursor = view.rows().cursor(from, RowScope.DATA.end())) {
      for (; cursor.next(); count++) {
        if (count == maxRows) {
          extend(cursor.copyKey(), digest, count);
          return Verdict.RUNNING;
        }
        digest += digestOf(cursor);
        if (rows++ % ROWS_PER_LOOKUP == 0 && !isFoundByKey(view, cursor)) {
          return Verdict.DIFFERS;
        }
      }
    }
    return extend(RowScope.DATA.end(), digest, count) ? finish() : Verdict.RUNNING;
  }

  /** If the range is refused, the next step reads its first half again. */
  private boolean extend(byte[] to, long digest, int count) {
    boolean isAdded = running.extend(to, digest, index);
    rowsInTime = isAdded ? rowsInTime + 1 + count / 8 : Math.max(1, count / 2);
    return isAdded;
  }

  private Verdict finish() {
    RunningDigest.Result result = running.finish();
    if (result == null) {
      return running.lacksOldDigest() ? Verdict.RUNNING : Verdict.UNCHECKED;
    }
    index = result.index();
    return result.matches() ? Verdict.MATCHES : Verdict.DIFFERS;
  }
}
