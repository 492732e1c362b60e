package quarry.meta.simulation.disk;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import quarry.meta.consensus.StateMachine;
import quarry.meta.consensus.wire.Basis;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.namespace.LoggedPayload;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.NamespaceOptions;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.simulation.world.Violation;
import quarry.meta.simulation.world.WorkQueue;

/** The production namespace as a state machine. Applies take time, and only flushes last. */
public final class SimState implements StateMachine {
  private final Drive drive;
  private final NamespaceOptions options;
  private final Consumer<List<Entry>> onApply;
  private final WorkQueue applier;
  private final WorkQueue flusher;
  private MemoryStore store;
  private Namespace namespace;
  private Basis basis;
  private long flushedIndex;

  public SimState(Drive drive, NamespaceOptions options, Consumer<List<Entry>> onApply) {
    this.drive = drive;
    this.options = options;
    this.onApply = onApply;
    this.applier = drive.queue(0.3);
    this.flusher = drive.queue(3);
    open();
  }

  /** Changes when a checkpoint is installed. */
  public Namespace namespace() {
    return namespace;
  }

  public void stall(long nanos) {
    applier.stall(nanos);
  }

  @Override
  public Basis basis() {
    return basis;
  }

  @Override
  public void apply(List<Entry> entries, Basis after, Runnable done) {
    onApply.accept(entries);
    List<LoggedPayload> payloads = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry.getKind() == Entry.Kind.DATA) {
        payloads.add(new LoggedPayload(entry.getIndex(), entry.getPayload()));
      }
    }
    applier.submit(
        () -> {
          Violation.unless(
              entries.getFirst().getIndex() == namespace.appliedIndex() + 1,
              "P6 one history",
              () -> drive.owner() + " skips or repeats after " + namespace.appliedIndex());
          namespace.apply(payloads, after.getPosition().getIndex(), after.toByteArray());
          namespace.warmUp();
          if (drive.world().dice().chance(0.1)) {
            requestFlush();
          }
          done.run();
        });
  }

  @Override
  public long flushedIndex() {
    return flushedIndex;
  }

  @Override
  public void requestFlush() {
    MemoryStore flushing = store.copy();
    long index = namespace.appliedIndex();
    Namespace source = namespace;
    flusher.submit(
        () -> {
          if (source.equals(namespace)) {
            drive.disk().image().state = flushing;
            flushedIndex = index;
          }
        });
  }

  MemoryStore checkpoint() {
    return store.copy();
  }

  void install(MemoryStore checkpoint) {
    namespace.close();
    drive.disk().image().state = checkpoint;
    open();
  }

  static Basis basisOf(MemoryStore store) {
    try {
      return Basis.parseFrom(Namespace.basisOf(store));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  private void open() {
    store = drive.disk().image().state.copy();
    basis = basisOf(store);
    flushedIndex = basis.getPosition().getIndex();
    namespace = new Namespace(store, options);
  }
}
