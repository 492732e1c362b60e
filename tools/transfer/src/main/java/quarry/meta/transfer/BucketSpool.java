package quarry.meta.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.meta.protocol.wire.BucketRecord;

/**
 * Puts buckets together from their rows, which come one kind after another. Settings may be larger
 * than the heap, and wait on the local disk. For one thread.
 */
final class BucketSpool implements Closeable {
  private static final String CONTENTS = "settings";

  private record Extent(long from, long to) {}

  private final Map<String, BucketRecord> buckets = new HashMap<>();
  private final Map<String, Extent> settings = new HashMap<>();
  private final ScratchPages pages;

  BucketSpool(Path folder, List<BucketRecord> bare) throws IOException {
    bare.forEach(bucket -> buckets.put(bucket.getName(), bucket));
    pages = new ScratchPages(ScratchPages.newFile(folder, CONTENTS), CONTENTS);
  }

  /** Takes what one row says of a bucket. */
  void add(BucketRecord part) throws IOException {
    if (part.getSettingsCount() == 0) {
      buckets.computeIfPresent(part.getName(), (_, bucket) -> merged(bucket, part));
    } else {
      long from = pages.end();
      pages.append(part.toByteArray());
      settings.put(part.getName(), new Extent(from, pages.end()));
    }
  }

  BucketRecord whole(BucketRecord bare) throws IOException {
    BucketRecord bucket = buckets.getOrDefault(bare.getName(), bare);
    Extent at = settings.get(bare.getName());
    return at == null ? bucket : merged(bucket, BucketRecord.parseFrom(pages.read(at.from, at.to)));
  }

  private static BucketRecord merged(BucketRecord bucket, BucketRecord part) {
    return bucket.toBuilder().mergeFrom(part).build();
  }

  @Override
  public void close() throws IOException {
    pages.close();
  }
}
