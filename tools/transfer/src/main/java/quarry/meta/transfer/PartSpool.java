package quarry.meta.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.StoredRow;

/**
 * Keeps parts on the local disk, since they are stored by upload and exported by key. The heap
 * holds 16 bytes for each upload. One thread fills it, and then any may read it.
 */
final class PartSpool implements Closeable {
  private static final String CONTENTS = "parts";

  private final ScratchPages file;
  private final PartPage.Builder open = PartPage.newBuilder();

  /** Only of the uploads whose unused parts are yet to be removed. */
  private final Map<Long, PartRows.PartSet> partlyUsed = new HashMap<>();

  // The ids ascend. An upload's parts lie from its start to the next.
  private long[] ids = new long[16];
  private long[] starts = new long[16];
  private int uploads;

  PartSpool(Path folder) throws IOException {
    this(ScratchPages.newFile(folder, CONTENTS));
  }

  PartSpool(FileChannel emptyFile) {
    this.file = new ScratchPages(emptyFile, CONTENTS);
  }

  /** Takes {@link OtherRows#isOfParts rows of parts} in the order of their keys. */
  void add(StoredRow row) throws IOException {
    long id = PartRows.idOf(row.getKey().toByteArray());
    byte[] value = row.getValue().toByteArray();
    if (OtherRows.isPart(row)) {
      if (open.getPartsCount() > 0 && id != ids[uploads]) {
        flush();
      }
      ids[uploads] = id;
      open.addParts(PartRows.decode(value));
      return;
    }
    PartRows.PartSet set = PartRows.PartSet.decode(value);
    if (!set.used().isEmpty() && set.used().cardinality() < partsOf(id).size()) {
      partlyUsed.put(id, set);
    }
  }

  /** Takes all of an object's parts at once, under a higher id than any before. */
  void add(long id, List<Part> parts) throws IOException {
    ids[uploads] = id;
    open.addAllParts(parts);
    flush();
  }

  private void flush() throws IOException {
    if (open.getPartsCount() > 0) {
      file.append(open.build().toByteArray());
      open.clear();
      if (++uploads == ids.length) {
        ids = Arrays.copyOf(ids, 2 * uploads);
        starts = Arrays.copyOf(starts, 2 * uploads);
      }
      starts[uploads] = file.end();
    }
  }

  /** Returns none for an unknown id. */
  synchronized List<Part> partsOf(long id) throws IOException {
    flush();
    int at = Arrays.binarySearch(ids, 0, uploads, id);
    if (at < 0) {
      return List.of();
    }
    ByteBuffer bytes = file.read(starts[at], starts[at + 1]);
    PartRows.PartSet set = partlyUsed.get(id);
    return PartPage.parseFrom(bytes).getPartsList().stream()
        .filter(part -> set == null || set.includes(part.getNumber()))
        .toList();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
