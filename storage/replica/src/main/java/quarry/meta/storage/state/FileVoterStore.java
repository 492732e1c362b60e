package quarry.meta.storage.state;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import quarry.meta.consensus.VoterStore;
import quarry.meta.consensus.wire.VoterState;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.DiskWorker;
import quarry.meta.storage.StoredFile;
import quarry.meta.storage.format.VoterRecord;
import quarry.meta.storage.log.FileLog;

/**
 * A voter's state in one small file, replaced whole at each save, and the verdict on its disk.
 *
 * <p>At start, call {@link #recordLoss} before repairing any damage, then {@link #recovered}. Once
 * a loss is recorded the disk stays {@code LOST}, through any restart, until the first save, whose
 * state carries the fact from there.
 */
public final class FileVoterStore implements VoterStore, FileLog.Counters, AutoCloseable {
  private static final StoredFile<VoterRecord> FORMAT =
      new StoredFile<>("QVOT", VoterRecord.parser());

  private final quarry.meta.storage.Disk storage;
  private final Path file;
  private final StartMark mark;
  private final Executor core;
  private final DiskWorker worker;
  private VoterState initial;
  private Disk verdict = Disk.UNPROVEN;

  /** The opening thread's, then the worker's. */
  private VoterRecord stored;

  /** Writes the file of a new cluster's voter, and the mark that vouches for it. */
  public static void create(quarry.meta.storage.Disk storage, Path file, StartMark mark)
      throws IOException {
    VoterRecord first = VoterRecord.newBuilder().setCounter(1).build();
    FORMAT.write(storage, file, first);
    mark.stateIsDurable(VoterState.getDefaultInstance().getStartId(), first.getCounter());
  }

  /** Writes the file of a voter that has lost its own. */
  public static void createLost(quarry.meta.storage.Disk storage, Path file) throws IOException {
    FORMAT.write(storage, file, VoterRecord.newBuilder().setLost(true).build());
  }

  public FileVoterStore(
      quarry.meta.storage.Disk storage,
      Path file,
      StartMark mark,
      Executor core,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.storage = storage;
    this.file = file;
    this.mark = mark;
    this.core = core;
    this.stored = FORMAT.read(file);
    try {
      this.initial = VoterState.parseFrom(stored.getState());
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedDataException(file + " cannot be parsed", e);
    }
    this.worker = new DiskWorker("voter-state", onFailure);
  }

  /** Durably notes that the disk has lost something. Only before {@link #recovered}. */
  public void recordLoss() throws IOException {
    write(initial, stored.getCounter() + 1, true);
  }

  /** Judges the disk by its mark. */
  @Override
  public void recovered(long logCounter) throws IOException {
    verdict =
        stored.getLost()
            ? Disk.LOST
            : mark.judge(initial.getStartId(), stored.getCounter(), logCounter);
    mark.logIsDurable(logCounter);
    if (verdict == Disk.CURRENT) {
      // The process may have died between a save's rename and its sync.
      write(initial, stored.getCounter() + 1, false);
      mark.stateIsDurable(initial.getStartId(), stored.getCounter());
    } else {
      // The log's counter is about to rise, and must not bring an old copy level with some mark.
      VoterState unverified = initial.toBuilder().setVerified(false).build();
      write(unverified, stored.getCounter() + 1, verdict == Disk.LOST);
    }
  }

  @Override
  public void durable(long logCounter) {
    mark.logIsDurable(logCounter);
  }

  @Override
  public Disk disk() {
    return verdict;
  }

  @Override
  public VoterState initial() {
    return initial;
  }

  @Override
  public void save(VoterState state, Runnable done) {
    worker.submit(
        () -> {
          write(state, stored.getCounter() + 1, false);
          mark.stateIsDurable(state.getStartId(), stored.getCounter());
          core.execute(done);
        });
  }

  private void write(VoterState state, long counter, boolean lost) throws IOException {
    VoterRecord next =
        VoterRecord.newBuilder()
            .setState(state.toByteString())
            .setCounter(counter)
            .setLost(lost)
            .build();
    FORMAT.write(storage, file, next);
    stored = next;
  }

  @Override
  public void close() {
    worker.close();
  }
}
