package quarry.meta.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Texts;

/** The rows of a JSON Lines file. An export must also be whole: see {@link ExportFormat}. */
final class JsonRows implements RowReader {
  static final JsonMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  /** Bounds what is remembered of a file whose field names never repeat. */
  private static final int MAX_NAMES = 100;

  private final TextFile file;
  private final BufferedReader lines;
  private final Consumer<String> unknownName;
  private final UnaryOperator<ExportFormat.Origin> placing;
  private final Map<String, Optional<ImportColumn>> columns = new HashMap<>();

  private long line;

  private boolean endsWithExport;

  /** Whether every line so far was blank. A program that failed often leaves such a file. */
  private boolean empty = true;

  /** The rows of the export being read, or -1 outside an export. */
  private long exportRows = -1;

  private ExportFormat.@Nullable Origin export;

  JsonRows(
      TextFile file,
      BufferedReader lines,
      Consumer<String> unknownName,
      UnaryOperator<ExportFormat.Origin> placing) {
    this.placing = placing;
    this.file = file;
    this.lines = lines;
    this.unknownName = unknownName;
  }

  @Override
  public @Nullable ImportRow next() throws IOException, BadRow {
    while (true) {
      line++;
      file.endRow();
      String text = lines.readLine();
      if (text == null) {
        requireNoOpenExport();
        if (empty) {
          throw new IOException(
              "the file is empty. List an empty bucket as {\"bucket\":\"NAME\",\"createdMs\":0}");
        }
        return null;
      }
      if (empty && text.stripLeading().startsWith("[")) {
        throw new IOException(
            "the file is a JSON array; write one object a line, as jq -c '.[]' does");
      }
      empty &= text.isBlank();
      if (text.contains(ExportFormat.NAME) && acceptMark(text)) {
        if (!file.hasMark && !file.encoding.equals(UTF_8)) {
          throw new UnclearFile("an export is in UTF-8, so it needs a file of its own");
        }
        file.allowRowsOfAnExport();
        endsWithExport = true;
        continue;
      }
      if (!text.isBlank()) {
        endsWithExport = false;
        exportRows += exportRows < 0 ? 0 : 1;
        return parse(text);
      }
    }
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public boolean hasLastLine() {
    return endsWithExport;
  }

  /** Takes an export's first or last line; returns false for any other. */
  private boolean acceptMark(String text) throws IOException {
    JsonNode mark;
    try {
      mark = JSON.readTree(text);
    } catch (JsonProcessingException reportedAsARow) {
      return false;
    }
    if (ExportFormat.isStart(mark)) {
      requireNoOpenExport();
      exportRows = 0;
      export = placing.apply(ExportFormat.originOf(mark));
      return true;
    } else if (ExportFormat.isEnd(mark, exportRows)) {
      exportRows = -1;
      export = null;
      return true;
    }
    return false;
  }

  private void requireNoOpenExport() throws IOException {
    if (exportRows >= 0) {
      throw new IOException("the export is cut short: its last line is missing");
    }
  }

  private ImportRow parse(String text) throws IOException, BadRow {
    ImportRow row = export == null ? new ImportRow(ImportRow.Dialect.PLAIN) : new ImportRow(export);
    try (JsonParser parser = JSON.createParser(text)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new BadRow("the line is not a JSON object");
      }
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        readField(parser, name, row);
      }
      if (parser.nextToken() != null) {
        throw new BadRow("the line holds more than one JSON value");
      }
    } catch (JsonProcessingException e) {
      throw new BadRow("the line is not valid JSON: " + Texts.escape(e.getOriginalMessage()));
    }
    return row;
  }

  private void readField(JsonParser parser, String name, ImportRow row) throws IOException, BadRow {
    JsonToken value = parser.nextToken();
    ImportColumn column = column(name);
    if (column == null || value == JsonToken.VALUE_NULL) {
      parser.skipChildren();
    } else if (value.isScalarValue()) {
      row.set(column, parser.getText());
    } else if (column == ImportColumn.USER_METADATA
        || column == ImportColumn.BUCKET_CONFIG
        || column == ImportColumn.PARTS) {
      row.set(column, JSON.readTree(parser).toString());
    } else {
      throw new BadRow(Texts.quote(name) + " must be a string or a number");
    }
  }

  private @Nullable ImportColumn column(String name) {
    Optional<ImportColumn> known = columns.get(name);
    if (known != null) {
      return known.orElse(null);
    }
    ImportColumn column = ImportColumn.named(name);
    if (columns.size() < MAX_NAMES) {
      columns.put(name, Optional.ofNullable(column));
      if (column == null) {
        unknownName.accept(name);
      }
    }
    return column;
  }
}
