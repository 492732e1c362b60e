package quarry.meta.simulation.disk;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;

/** Writes a store's rows as a few files, and reads them back. */
final class CheckpointFiles {
  private static final int ROWS_PER_FILE = 5;

  private CheckpointFiles() {}

  static List<ByteString> write(MemoryStore store) {
    List<ByteString> files = new ArrayList<>();
    ByteString.Output file = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(file, 256);
    try (StoreCursor cursor = store.view().cursor(new byte[0], new byte[] {-1})) {
      for (int rows = 1; cursor.next(); rows++) {
        out.writeByteArrayNoTag(cursor.copyKey());
        out.writeByteArrayNoTag(Arrays.copyOf(cursor.valueBuffer(), cursor.valueLength()));
        out.flush();
        if (rows % ROWS_PER_FILE == 0) {
          files.add(file.toByteString());
          file.reset();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // Sometimes empty, as a real checkpoint's files can be.
    files.add(file.toByteString());
    return files;
  }

  static MemoryStore read(List<ByteString> files) {
    List<Row> rows = new ArrayList<>();
    CodedInputStream in = ByteString.copyFrom(files).newCodedInput();
    try {
      while (!in.isAtEnd()) {
        rows.add(new Row(in.readByteArray(), in.readByteArray()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    MemoryStore store = new MemoryStore();
    store.write(rows);
    return store;
  }

  static long checksum(ByteString file) {
    CRC32C crc = new CRC32C();
    crc.update(file.toByteArray());
    return crc.getValue();
  }
}
