package quarry.meta.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG.Bits;
import org.apache.commons.io.output.CloseShieldOutputStream;
import quarry.meta.backup.BackupInfo.Comparison;
import quarry.meta.namespace.Tally;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;

/**
 * Writes a backup: LZ4 frames, each checksummed by block and as a whole. The first holds a header,
 * the settings, the buckets and any other rows. Then each range of objects has its own, in key
 * order, and the last holds their count and digest. Ranges are copied in parallel, and appended in
 * turn.
 */
public final class BackupWriter {
  /** Each waits for its next page two thirds of the time. A node scans on up to eight threads. */
  private static final int THREADS = Math.min(3 * Runtime.getRuntime().availableProcessors(), 12);

  /** Ranges that are being copied or await their turn. Each takes room on the disk. */
  private static final int RANGES_AHEAD = 2 * THREADS;

  private final BackupSource source;
  private final PartialBackup target;
  private final LongConsumer progress;
  private final Tally appended = new Tally();
  private final AtomicLong copied = new AtomicLong();

  private BackupWriter(BackupSource source, PartialBackup target, LongConsumer progress) {
    this.source = source;
    this.target = target;
    this.progress = progress;
  }

  /**
   * Copies a namespace into a new file, which only its owner can read. It appears only once it is
   * whole and durable, has been found to match the log, and has been read back.
   *
   * @param target what it holds of the same source is kept
   * @param progress told the number of objects copied so far, on any thread
   */
  public static BackupInfo write(BackupSource source, PartialBackup target, LongConsumer progress)
      throws IOException {
    // A lone range may be the whole namespace, which must not need room twice.
    BackupInfo written = new BackupWriter(source, target, progress).write(source.ranges() > 1);
    target.readBack(written);
    target.finish();
    return written;
  }

  /**
   * As {@link #write}, one range at a time, which spares the node and this machine. The caller must
   * read the file back, which it can then do after a restart too.
   */
  public static BackupInfo writeSerially(
      BackupSource source, PartialBackup target, LongConsumer progress) throws IOException {
    BackupInfo written = new BackupWriter(source, target, progress).write(false);
    target.finish();
    return written;
  }

  private BackupInfo write(boolean parallel) throws IOException {
    List<BucketRecord> buckets = source.buckets();
    PartialBackup.Checkpoint earlier = target.resume(source);
    if (earlier == null) {
      writeHeader(buckets);
    } else {
      appended.add(earlier.objects(), earlier.digest());
      copied.set(earlier.objects());
    }
    int first = earlier == null ? 0 : earlier.ranges();
    if (parallel) {
      copyInParallel(first);
    } else {
      for (int range = first; range < source.ranges(); range++) {
        onAppended(range, copy(range, target.append()));
      }
    }
    try {
      appended.requireAsLogged(source.loggedObjects(), source.loggedDigest());
    } catch (IOException damaged) {
      target.forget();
      throw damaged;
    }

    boolean digestCompared = source.loggedDigest().isPresent();
    try (DataOutputStream out = frame(target.append())) {
      out.writeBoolean(false);
      out.writeLong(appended.objects());
      out.writeLong(appended.digest());
      out.writeBoolean(digestCompared);
    }
    return new BackupInfo(
        source.clusterId(),
        source.index(),
        buckets.size(),
        appended.objects(),
        appended.digest(),
        digestCompared ? Comparison.COUNT_AND_DIGEST : Comparison.COUNT);
  }

  private void writeHeader(List<BucketRecord> buckets) throws IOException {
    try (DataOutputStream out = frame(target.append())) {
      out.writeUTF(BackupInfo.MAGIC);
      out.writeInt(BackupInfo.VERSION);
      out.writeUTF(source.clusterId());
      out.writeLong(source.index());
      Map<String, ByteString> settings = source.settings();
      out.writeInt(settings.size());
      for (Map.Entry<String, ByteString> setting : settings.entrySet()) {
        out.writeUTF(setting.getKey());
        BytesValue.of(setting.getValue()).writeDelimitedTo(out);
      }
      out.writeInt(buckets.size());
      for (BucketRecord bucket : buckets) {
        appended.add(bucket);
        bucket.writeDelimitedTo(out);
      }
      int level = source.otherRowsLevel();
      out.writeInt(level);
      if (level > 0) {
        writeOtherRows(out);
      }
      out.writeBoolean(false);
    }
  }

  private void writeOtherRows(DataOutputStream out) throws IOException {
    source.scanOtherRows(
        row -> {
          appended.add(row);
          out.writeBoolean(true);
          row.writeDelimitedTo(out);
        });
  }

  private void copyInParallel(int first) throws IOException {
    int ranges = source.ranges();
    try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
      try {
        Deque<Future<Tally>> started = new ArrayDeque<>();
        for (int range = first; range < ranges; range++) {
          while (started.size() < Math.min(RANGES_AHEAD, ranges - range)) {
            int next = range + started.size();
            started.add(threads.submit(() -> target.writeRange(next, out -> copy(next, out))));
          }
          Tally tally = await(started.remove());
          target.appendRange(range);
          onAppended(range, tally);
        }
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private Tally copy(int range, OutputStream to) throws IOException {
    Tally tally = new Tally();
    try (ObjectFrames out = new ObjectFrames(to)) {
      source.scan(
          range,
          run -> {
            tally.add(run);
            out.write(run);
            progress.accept(copied.addAndGet(run.getObjectsCount()));
          });
    }
    return tally;
  }

  private void onAppended(int range, Tally tally) throws IOException {
    appended.add(tally.objects(), tally.digest());
    if (source.token().isPresent()) {
      target.save(source.token().get(), range + 1, appended.objects(), appended.digest());
    }
    source.release(range);
  }

  /** Throws a failure as it was thrown. */
  private static Tally await(Future<Tally> copy) throws IOException {
    try {
      return copy.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }

  /** A restore reads frames side by side, so a long range gets several. */
  private static final class ObjectFrames implements Closeable {
    private static final int FRAME_BYTES = 64 << 20;

    private final OutputStream to;
    private DataOutputStream out;

    ObjectFrames(OutputStream to) throws IOException {
      this.to = to;
      this.out = frame(CloseShieldOutputStream.wrap(to));
    }

    void write(BucketObjects run) throws IOException {
      if (out.size() >= FRAME_BYTES) {
        out.close();
        out = frame(CloseShieldOutputStream.wrap(to));
      }
      out.writeBoolean(true);
      run.writeDelimitedTo(out);
    }

    @Override
    public void close() throws IOException {
      try (to) {
        out.close();
      }
    }
  }

  private static DataOutputStream frame(OutputStream out) throws IOException {
    return new DataOutputStream(
        new LZ4FrameOutputStream(
            out,
            BLOCKSIZE.SIZE_1MB,
            Bits.BLOCK_INDEPENDENCE,
            Bits.BLOCK_CHECKSUM,
            Bits.CONTENT_CHECKSUM));
  }
}
