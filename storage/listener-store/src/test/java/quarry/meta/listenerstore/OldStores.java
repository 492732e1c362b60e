package quarry.meta.listenerstore;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.random.RandomGenerator;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.listenerstore.upgrade.OldRunWriter;

/** Makes stores in the format of releases 0.2.0 and 0.3.0, which the product only reads. */
final class OldStores {
  private OldStores() {}

  static MemoryFolder of(
      SortedMap<byte[], byte[]> rows, StoreLimits limits, RandomGenerator random) {
    MemoryFolder folder = new MemoryFolder();
    List<RunSummary> base = new ArrayList<>();
    try {
      for (Iterator<Map.Entry<byte[], byte[]>> rest = rows.entrySet().iterator();
          rest.hasNext(); ) {
        try (OldRunWriter writer = new OldRunWriter(folder, random.nextLong(), limits)) {
          while (rest.hasNext() && writer.bytes() < limits.runBytes()) {
            Map.Entry<byte[], byte[]> row = rest.next();
            writer.add(row.getKey(), row.getValue());
          }
          base.add(writer.finish());
        }
      }
      new Manifest(Manifest.ofBase(base, true).levels(), true, Manifest.OLD_VERSION)
          .write(folder, Manifest.NAME);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return folder;
  }
}
