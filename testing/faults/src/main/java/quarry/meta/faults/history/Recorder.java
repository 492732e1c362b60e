package quarry.meta.faults.history;

import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes a history's file, and holds its clock. Thread-safe. */
public final class Recorder implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final ObjectWriter LINES = History.JSON.writerFor(Event.class);

  private final long epochMs = System.currentTimeMillis();
  private final long originNanos = System.nanoTime();
  private final AtomicLong highestIndex = new AtomicLong();
  private final AtomicLong newestWriteUs = new AtomicLong();
  private final AtomicLong newestReadUs = new AtomicLong();
  private final OutputStream out;
  private volatile long newestPatientWriteUs;

  public Recorder(Path file) throws IOException {
    OutputStream raw = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW);
    out = new BufferedOutputStream(new FastGzip(raw), BUFFER_BYTES);
  }

  public long nowUs() {
    return (System.nanoTime() - originNanos) / 1000;
  }

  public void start(long index, long lagLimitMs) {
    record(new Event.Start(Event.Start.FORMAT, epochMs, index, lagLimitMs));
  }

  public void record(Event event) {
    try {
      byte[] line = LINES.writeValueAsBytes(event);
      synchronized (out) {
        out.write(line);
        out.write('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (event instanceof Event.Write write && write.call().client().equals(Call.PATIENT_WRITER)) {
      newestPatientWriteUs = write.call().startUs();
    }
    if (event instanceof Event.Operation operation && operation.call().answered()) {
      note(operation);
    }
  }

  /** The highest index that a write, a read or a view has had so far. */
  public long highestIndex() {
    return highestIndex.get();
  }

  /** Whether a write and a default read that began at or after this time have been answered. */
  public boolean servedSince(long timeUs) {
    return newestWriteUs.get() >= timeUs && newestReadUs.get() >= timeUs;
  }

  /** Whether a patient write that began at or after this time has ended, in any way. */
  public boolean patientWriteEndedSince(long timeUs) {
    return newestPatientWriteUs >= timeUs;
  }

  @Override
  public void close() throws IOException {
    synchronized (out) {
      out.close();
    }
  }

  private void note(Event.Operation operation) {
    Call call = operation.call();
    if (!(operation instanceof Event.Changes)) {
      highestIndex.accumulateAndGet(call.index(), Math::max);
    }
    if (operation instanceof Event.Write) {
      newestWriteUs.accumulateAndGet(call.startUs(), Math::max);
    } else if (operation instanceof Event.Read read && read.freshness().equals(Freshness.DEFAULT)) {
      newestReadUs.accumulateAndGet(call.startUs(), Math::max);
    }
  }

  /** Clients wait while a buffer is compressed. */
  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
