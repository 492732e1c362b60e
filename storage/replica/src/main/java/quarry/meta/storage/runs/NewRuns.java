package quarry.meta.storage.runs;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.random.RandomGenerator;
import quarry.meta.listenerstore.RangeWriter;
import quarry.meta.listenerstore.io.DiskFolder;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.Row;
import quarry.meta.storage.bulk.StoreFiles;

/** A listener's new store, which has only a base. */
public final class NewRuns implements StoreFiles {
  private final RandomGenerator random = new SecureRandom();
  private final Folder folder;
  private final StoreLimits limits;

  /** Takes an empty folder. */
  public NewRuns(Path folder, StoreLimits limits) throws IOException {
    this.folder = new DiskFolder(folder);
    this.limits = limits;
  }

  @Override
  public StoreFiles.Range open(int number) {
    RangeWriter writer = RangeWriter.open(folder, number, limits, random::nextLong);
    return new StoreFiles.Range() {
      @Override
      public void add(Row row) {
        byte[] value = requireNonNull(row.value());
        writer.add(row.key(), row.key().length, value, value.length);
      }

      @Override
      public void finish() {
        writer.finish();
      }

      @Override
      public void close() {
        writer.close();
      }
    };
  }

  @Override
  public void assemble(List<Integer> ranges) {
    RangeWriter.assemble(folder, ranges);
  }
}
