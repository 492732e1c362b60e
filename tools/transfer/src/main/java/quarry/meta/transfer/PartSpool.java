package quarry.meta.transfer;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.apache.commons.io.IOUtils;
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
  private final FileChannel file;
  private final PartPage.Builder open = PartPage.newBuilder();

  /** Only of the uploads whose unused parts are yet to be removed. */
  private final Map<Long, PartRows.PartSet> partlyUsed = new HashMap<>();

  // The ids ascend. An upload's parts lie from its start to the next.
  private long[] ids = new long[16];
  private long[] starts = new long[16];
  private int uploads;

  PartSpool(Path folder) throws IOException {
    this(
        FileChannel.open(
            folder.resolve(".parts-" + UUID.randomUUID()),
            CREATE_NEW,
            READ,
            WRITE,
            DELETE_ON_CLOSE));
  }

  PartSpool(FileChannel emptyFile) {
    this.file = emptyFile;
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

  private void flush() throws IOException {
    if (open.getPartsCount() > 0) {
      byte[] page = open.build().toByteArray();
      ByteBuffer checked = ByteBuffer.allocate(Integer.BYTES + page.length);
      checked.putInt(checksum(ByteBuffer.wrap(page))).put(page);
      Channels.newOutputStream(file).write(checked.array());
      open.clear();
      if (++uploads == ids.length) {
        ids = Arrays.copyOf(ids, 2 * uploads);
        starts = Arrays.copyOf(starts, 2 * uploads);
      }
      starts[uploads] = file.position();
    }
  }

  /** Returns none for an unknown id. */
  synchronized List<Part> partsOf(long id) throws IOException {
    flush();
    int at = Arrays.binarySearch(ids, 0, uploads, id);
    if (at < 0) {
      return List.of();
    }
    ByteBuffer bytes = ByteBuffer.allocate((int) (starts[at + 1] - starts[at]));
    IOUtils.readFully(file.position(starts[at]), bytes);
    if (bytes.flip().getInt() != checksum(bytes.slice())) {
      throw new IOException("a temporary file of parts fails its checksum; check its disk");
    }
    PartRows.PartSet set = partlyUsed.get(id);
    return PartPage.parseFrom(bytes).getPartsList().stream()
        .filter(part -> set == null || set.includes(part.getNumber()))
        .toList();
  }

  /** The file is never synced, so nothing else would tell of a failed write. */
  private static int checksum(ByteBuffer page) {
    CRC32C crc = new CRC32C();
    crc.update(page);
    return (int) crc.getValue();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
