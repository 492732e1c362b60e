package quarry.meta.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.UpdateBucket;

/** Keeps the input's bucket settings, which may outgrow the heap, on the disk. Thread-safe. */
final class ConfigSpool implements Closeable {
  private static final String CONTENTS = "settings";

  private final Path folder;
  private @Nullable ScratchPages pages;

  ConfigSpool(Path folder) {
    this.folder = folder;
  }

  /** The result gives the config back until this is closed. */
  synchronized Supplier<UpdateBucket> keep(UpdateBucket config) {
    if (config.getSettingsCount() == 0) {
      return () -> config;
    }
    try {
      if (pages == null) {
        pages = new ScratchPages(ScratchPages.newFile(folder, CONTENTS), CONTENTS);
      }
      ScratchPages file = pages;
      long from = file.end();
      file.append(config.toByteArray());
      long to = file.end();
      return () -> read(file, from, to);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized UpdateBucket read(ScratchPages file, long from, long to) {
    try {
      return UpdateBucket.parseFrom(file.read(from, to));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (pages != null) {
      pages.close();
    }
  }
}
