package quarry.meta.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.zip.GZIPInputStream;

/** Events that can be gone through more than once. Each client's are in the order of its calls. */
public interface History {
  /** A history's file is gzipped, with one of these JSON objects on each line. */
  ObjectMapper JSON = new ObjectMapper().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

  /** Parsing is most of a check's work, so groups of lines are parsed side by side. */
  int LINES_PER_GROUP = 256;

  int GROUPS_AT_ONCE = 16;

  void forEach(Consumer<Event> reader) throws IOException;

  /** Streams a file, since a long run's reads do not fit in memory. */
  static History in(Path file) {
    return reader -> {
      try (InputStream in = new GZIPInputStream(Files.newInputStream(file), 1 << 16)) {
        new BufferedReader(new InputStreamReader(in, UTF_8))
            .lines()
            .gather(Gatherers.windowFixed(LINES_PER_GROUP))
            .gather(Gatherers.mapConcurrent(GROUPS_AT_ONCE, History::parse))
            .forEachOrdered(events -> events.forEach(reader));
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
    };
  }

  private static List<Event> parse(List<String> lines) {
    try {
      return JSON.readerFor(Event.class).<Event>readValues(String.join("\n", lines)).readAll();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
