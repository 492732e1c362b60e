package quarry.meta.faults.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;

/** Events that can be gone through more than once. Each client's are in the order of its calls. */
public interface History {
  /** A history's file is gzipped, with one of these JSON objects on each line. */
  ObjectMapper JSON = new ObjectMapper().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

  void forEach(Consumer<Event> reader) throws IOException;

  /** Streams a file, since a long run's reads do not fit in memory. */
  static History in(Path file) {
    return reader -> {
      try (InputStream in = new GZIPInputStream(Files.newInputStream(file), 1 << 16);
          MappingIterator<Event> events = JSON.readerFor(Event.class).readValues(in)) {
        while (events.hasNextValue()) {
          reader.accept(events.nextValue());
        }
      }
    };
  }
}
