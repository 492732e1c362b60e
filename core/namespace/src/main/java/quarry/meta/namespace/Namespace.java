package quarry.meta.namespace;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.read.LoopReader;
import quarry.meta.namespace.read.Pins;
import quarry.meta.namespace.read.Reads;
import quarry.meta.namespace.read.Replacement;
import quarry.meta.namespace.read.Tokens;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.state.Settings;
import quarry.meta.namespace.state.StepMetadata;
import quarry.meta.namespace.state.StorePosition;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreMemory;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * One replica's buckets and objects. One thread applies; any thread reads. Every reply is exact at
 * the index that it names, which is never below {@link #appliedIndex} at the time of the call
 * unless the request names a pin. The caller validates requests and decides when a read is fresh
 * enough.
 *
 * <p>After any exception from {@link #apply}, or a {@link StoreException} from anything, the
 * replica must stop.
 */
public final class Namespace implements AutoCloseable {
  /** A step ends with the entry that takes it to this {@link Payload#weight}. */
  private static final int STEP_WEIGHT = 2 << 20;

  private final AppliedState state;
  private final Pins pins;
  private final Reads reads;
  private final LongSupplier random;
  private final long firstVersion;

  /** Takes ownership of the store. */
  public Namespace(OrderedStore store, NamespaceOptions options) {
    this.state = new AppliedState(store, options.cacheBytes());
    this.random = options.random();
    this.firstVersion = options.firstVersion();
    this.pins = new Pins(options.nanoClock(), random, options.maxPins());
    this.reads = new Reads(state, pins, new Tokens(options.clusterId()), options.maxReplyBytes());
  }

  /**
   * Returns the state metadata in a store that no namespace has open; empty if nothing was ever
   * applied.
   */
  public static byte[] stateMetadataOf(OrderedStore store) {
    try (StoreView view = store.view()) {
      return StepMetadata.readAll(view);
    }
  }

  /**
   * Applies the entries after {@link #appliedIndex} up to {@code lastIndex}, in atomic steps that
   * each end with an entry. Readers see them all by the time this returns.
   *
   * @param payloads those of the entries that came from a {@link WritePipeline}, in order
   * @param stateMetadataAt opaque bytes to store with a step, by its last index
   */
  public void apply(
      List<LoggedPayload> payloads, long lastIndex, LongFunction<StepMetadata> stateMetadataAt) {
    if (state.views().isClosed() || lastIndex < appliedIndex()) {
      throw new IllegalStateException(
          "cannot apply index " + lastIndex + ": closed, or already at " + appliedIndex());
    }
    pins.expire();
    Iterator<LoggedPayload> rest = payloads.iterator();
    do {
      List<Map.Entry<Long, Payload>> step = decodeStep(rest);
      long index = rest.hasNext() ? step.getLast().getKey() : lastIndex;
      List<Replacement> replacements = Replacement.allOf(step);
      state.apply(step, index, stateMetadataAt.apply(index));
      pins.onApplied(replacements);
    } while (rest.hasNext());
  }

  /** The same, for state metadata that does not depend on the index. */
  public void apply(List<LoggedPayload> payloads, long lastIndex, byte[] stateMetadata) {
    apply(payloads, lastIndex, _ -> new StepMetadata(stateMetadata, ByteString.EMPTY));
  }

  private List<Map.Entry<Long, Payload>> decodeStep(Iterator<LoggedPayload> rest) {
    List<Map.Entry<Long, Payload>> step = new ArrayList<>();
    for (long weight = 0; weight < STEP_WEIGHT && rest.hasNext(); ) {
      LoggedPayload logged = rest.next();
      long plainBytes = Payload.plainBytes(logged.bytes());
      if (plainBytes > STEP_WEIGHT && state.store().makeRoomFor(plainBytes)) {
        state.views().refreshAndAwaitReaders();
      }
      Payload payload = Payload.decodeToApply(logged.bytes());
      step.add(Map.entry(logged.index(), payload));
      weight += payload.weight();
    }
    return step;
  }

  /** Lets go of what only expired pins and old views hold, as an apply would. Any thread. */
  public void tidy() {
    pins.expire();
    state.views().refresh();
  }

  /** See {@link Pins#takeBack}. Any thread. */
  public int takeBackPins(long leastBytes, long storeBytes, boolean all) {
    return pins.takeBack(leastBytes, storeBytes / Math.max(1, totals().objects()), all);
  }

  /** Grows with each row that is deleted or overwritten. Any thread. */
  public long replacedRows() {
    return pins.replacedRows();
  }

  /** Empties the row cache. Each applied row must be looked up in one that holds anything. */
  public void emptyCache() {
    state.rowCache().empty();
  }

  public long appliedIndex() {
    return state.views().position().index();
  }

  /** See {@link OrderedStore#writesAtOnce}. */
  public boolean storeWritesAtOnce() {
    return state.store().writesAtOnce();
  }

  /** See {@link OrderedStore#memory}. */
  public @Nullable StoreMemory storeMemory() {
    return state.store().memory();
  }

  /** See {@link OrderedStore#backlog}. */
  public double storeBacklog() {
    return state.store().backlog();
  }

  /** Reads all the state metadata from the store. Must not overlap {@link #apply}. */
  public byte[] wholeStateMetadata() {
    return stateMetadataOf(state.store());
  }

  /** Returns the {@link StepMetadata#current} of the last apply; empty if there has been none. */
  public byte[] stateMetadata() {
    return state.views().position().stateMetadata();
  }

  /** Returns the object count and digest at {@link #appliedIndex}. */
  public Totals totals() {
    return state.views().position().totals();
  }

  /**
   * Returns the settings as of {@link #appliedIndex}. It is the same object until they change, so a
   * caller can cheaply cache what it derives from them.
   */
  public Settings settings() {
    return state.settings();
  }

  /** Returns an index that would survive a power cut; 0 once closed. May wait for the disk. */
  public long flushedIndex() {
    try (NamespaceView open = state.views().acquire()) {
      return open == null
          ? 0
          : StorePosition.decode(state.store().getFlushed(StorePosition.key())).index();
    }
  }

  /** Asks for {@link #flushedIndex} to reach {@link #appliedIndex} soon. */
  public void requestFlush() {
    try (NamespaceView open = state.views().acquire()) {
      if (open != null) {
        state.store().requestFlush();
      }
    }
  }

  /** Answers a stat, listing, scan, pin or read-index request. May wait for the disk. */
  public Reply read(Request request) {
    return reads.read(request);
  }

  /** For a {@link LoopReader}. */
  public Reads reads() {
    return reads;
  }

  /** Starts an audit, and ends any other. */
  public Audit startAudit() {
    return new Audit(state, pins);
  }

  /**
   * Loses all pins, waits for reads in progress and closes the store. Later reads are refused. Must
   * not overlap {@link #apply}.
   */
  @Override
  public void close() {
    if (!state.views().isClosed()) {
      pins.close();
      state.close();
    }
  }

  long firstVersion() {
    return firstVersion;
  }

  LongSupplier random() {
    return random;
  }

  AppliedState state() {
    return state;
  }
}
