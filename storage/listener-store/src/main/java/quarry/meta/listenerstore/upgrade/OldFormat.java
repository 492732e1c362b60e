package quarry.meta.listenerstore.upgrade;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.listenerstore.Manifest;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.run.Entries;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.listenerstore.run.RunWriter;
import quarry.meta.listenerstore.run.SpareHashes;
import quarry.meta.listenerstore.run.StoreFailures;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.StoreException;

/** Converts a store from the format of releases 0.2.0 and 0.3.0. */
public final class OldFormat {
  private static final Logger LOG = LoggerFactory.getLogger(OldFormat.class);

  /** Each run in hand takes its size again on the disk, and up to half of that in the heap. */
  private static final int MAX_RUNS_AT_ONCE = 4;

  private OldFormat() {}

  /**
   * Replaces the old runs of a store that nothing has open, a few at a time. The manifest is whole
   * after each step, so a crash loses only that step's work. Returns the last manifest.
   */
  public static Manifest convert(
      Folder folder, Manifest found, StoreLimits limits, LongSupplier random) throws IOException {
    List<RunSummary> old = found.runs().filter(RunSummary::isOld).toList();
    int atOnce = Math.clamp(2 * limits.bufferBytes() / limits.runBytes(), 1, MAX_RUNS_AT_ONCE);
    Manifest manifest = found;
    for (int from = 0; from < old.size(); from += atOnce) {
      if (from % (64 * atOnce) == 0) {
        LOG.info("Converting the store to this release's format: {} runs left", old.size() - from);
      }
      List<RunSummary> some = old.subList(from, Math.min(old.size(), from + atOnce));
      long[] seeds = some.stream().mapToLong(_ -> random.getAsLong()).toArray();
      // Every run is waited for, so that none is still being written when a failure is reported.
      AtomicReference<@Nullable StoreException> failure = new AtomicReference<>();
      Map<RunSummary, List<RunSummary>> written = new ConcurrentHashMap<>();
      IntStream.range(0, seeds.length)
          .parallel()
          .forEach(
              i -> {
                try {
                  written.put(some.get(i), convert(folder, some.get(i), seeds[i], limits));
                } catch (IOException | RuntimeException e) {
                  failure.set(StoreFailures.ofAny("convert " + some.get(i).name(), e));
                }
              });
      StoreException failed = failure.get();
      if (failed != null) {
        throw failed;
      }
      manifest = manifest.replace(written);
      manifest.write(folder, Manifest.NAME);
      for (RunSummary run : some) {
        folder.delete(run.name());
      }
    }
    return manifest;
  }

  /** An old run may have more keys and folders than one writer has heap for. */
  private static List<RunSummary> convert(
      Folder folder, RunSummary run, long seed, StoreLimits limits) throws IOException {
    SplittableRandom ids = new SplittableRandom(seed);
    SpareHashes spare = new SpareHashes();
    List<RunSummary> written = new ArrayList<>();
    try (OldLevel level = new OldLevel(folder, List.of(run))) {
      Entries entry = level.entries();
      for (boolean more = entry.seek(new byte[0], 0); more; ) {
        RunWriter writer = new RunWriter(folder, ids.nextLong(), limits, run.isBase(), null, spare);
        try {
          for (; more && !writer.isFull(); more = entry.next()) {
            writer.add(entry, entry.prior());
          }
          written.add(writer.finish());
        } catch (IOException | RuntimeException e) {
          writer.abandon();
          throw e;
        }
      }
    }
    if (written.stream().mapToInt(RunSummary::weight).sum() != run.weight()
        || written.stream().mapToInt(RunSummary::deletes).sum() != run.deletes()) {
      throw StoreFailures.damaged(run.name() + " does not hold the rows that the manifest counts");
    }
    return written;
  }
}
