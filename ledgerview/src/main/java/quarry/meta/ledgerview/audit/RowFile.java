package quarry.meta.ledgerview.audit;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.mirror.ViewRow;

/** Rows set aside in a temporary file, so that the transaction that read them can end. */
final class RowFile implements RowCursor, AutoCloseable {
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(DeserializationFeature.USE_BIG_INTEGER_FOR_INTS)
          .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

  private final MappingIterator<ViewRow> rows;

  RowFile(Path file) throws IOException {
    rows = JSON.readerFor(ViewRow.class).readValues(file.toFile());
  }

  static void write(Path file, RowCursor rows) throws IOException {
    try (SequenceWriter writer = JSON.writer().writeValues(file.toFile())) {
      for (ViewRow row = rows.next(); row != null; row = rows.next()) {
        writer.write(row);
      }
    }
  }

  @Override
  public @Nullable ViewRow next() {
    if (!rows.hasNext()) {
      return null;
    }
    ViewRow row = rows.next();
    return new ViewRow(narrow(row.key()), narrow(row.values()));
  }

  private static List<Object> narrow(List<Object> cells) {
    return cells.stream()
        .map(cell -> cell instanceof BigInteger n ? ViewRow.narrow(n) : cell)
        .toList();
  }

  @Override
  public void close() throws IOException {
    rows.close();
  }
}
