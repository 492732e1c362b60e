package quarry.meta.consensus.catchup;

import static quarry.meta.consensus.catchup.CatchUpLimits.STALL_NANOS;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Checkpoints;
import quarry.meta.consensus.Clock;
import quarry.meta.consensus.Host;
import quarry.meta.consensus.wire.CheckpointFile;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.Chunk;
import quarry.meta.consensus.wire.ChunkRequest;

/**
 * Copies what is not yet staged of one checkpoint, through a window of chunks. They may arrive in
 * any order, or not at all, and are written in order.
 */
final class Download {
  /** Chunks asked for and not yet written: enough to fill a fast link, and a bound on memory. */
  static final int WINDOW_CHUNKS = 8;

  private static final class Slot {
    final ChunkRequest range;
    @Nullable ByteString data;

    Slot(ChunkRequest range) {
      this.range = range;
    }
  }

  private final CheckpointManifest manifest;
  private final Checkpoints checkpoints;
  private final Clock clock;
  private final int chunkBytes;
  private final Consumer<ChunkRequest> request;
  private final Deque<Slot> window = new ArrayDeque<>();

  /** How much of each file is written. Null until the staging is ready. */
  private long @Nullable [] bytesHeld;

  private long advancedNanos;

  private int writing;
  private int file;
  private long offset;

  Download(CheckpointManifest manifest, Host host, int chunkBytes, Consumer<ChunkRequest> request) {
    this.manifest = manifest;
    this.checkpoints = host.checkpoints();
    this.clock = host.clock();
    this.advancedNanos = clock.nanos();
    this.chunkBytes = chunkBytes;
    this.request = request;
    checkpoints.stage(
        manifest, held -> bytesHeld = held.stream().mapToLong(Long::longValue).toArray());
  }

  CheckpointManifest manifest() {
    return manifest;
  }

  long totalBytes() {
    return manifest.getFilesList().stream().mapToLong(CheckpointFile::getSize).sum();
  }

  /** Counts what an earlier transfer left. */
  long copiedBytes() {
    return bytesHeld == null ? 0 : Arrays.stream(bytesHeld).sum();
  }

  long missingBytes() {
    return totalBytes() - copiedBytes();
  }

  boolean holds(ChunkRequest range) {
    return bytesHeld != null && range.getOffset() + range.getLength() <= bytesHeld[range.getFile()];
  }

  /** When a chunk last arrived, or was last first waited for. */
  long advancedNanos() {
    return advancedNanos;
  }

  /** Whether the source, rather than the local disk, has kept the download waiting for a while. */
  boolean isStalled(long now) {
    return !window.isEmpty() && now - advancedNanos > STALL_NANOS;
  }

  /** Returns whether the chunk was one that was missing. */
  boolean onChunk(Chunk chunk) {
    for (Slot slot : window) {
      if (slot.data == null
          && slot.range.equals(chunk.getRange())
          && chunk.getData().size() == slot.range.getLength()) {
        slot.data = chunk.getData();
        advancedNanos = clock.nanos();
        writeInOrder();
        return true;
      }
    }
    return false;
  }

  /** Asks for as many further chunks as the window has room for. */
  void fillWindow() {
    long[] held = bytesHeld;
    if (window.isEmpty()) {
      advancedNanos = clock.nanos();
    }
    while (held != null
        && file < manifest.getFilesCount()
        && window.size() + writing < WINDOW_CHUNKS) {
      offset = Math.max(offset, held[file]);
      int length = (int) Math.min(chunkBytes, manifest.getFiles(file).getSize() - offset);
      if (length > 0) {
        ChunkRequest range =
            ChunkRequest.newBuilder()
                .setCheckpointId(manifest.getId())
                .setFile(file)
                .setOffset(offset)
                .setLength(length)
                .build();
        window.addLast(new Slot(range));
        request.accept(range);
        offset += length;
      } else {
        file++;
        offset = 0;
      }
    }
  }

  void requestMissingAgain() {
    window.stream().filter(slot -> slot.data == null).forEach(slot -> request.accept(slot.range));
  }

  boolean isComplete() {
    return bytesHeld != null
        && file == manifest.getFilesCount()
        && window.isEmpty()
        && writing == 0;
  }

  private void writeInOrder() {
    while (!window.isEmpty()) {
      Slot first = window.getFirst();
      if (first.data == null) {
        return;
      }
      window.removeFirst();
      writing++;

      checkpoints.write(
          first.range.getFile(),
          first.range.getOffset(),
          first.data,
          () -> {
            writing--;
            Objects.requireNonNull(bytesHeld)[first.range.getFile()] += first.range.getLength();
          });
    }
  }
}
