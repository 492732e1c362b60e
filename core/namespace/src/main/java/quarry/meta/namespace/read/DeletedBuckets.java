package quarry.meta.namespace.read;

import java.util.ArrayDeque;
import java.util.Deque;
import quarry.meta.protocol.BucketPatterns;
import quarry.meta.protocol.Operations;
import quarry.meta.protocol.wire.Request;

/** The buckets that this node has lately seen deleted. Guarded by its {@link Pins}. */
final class DeletedBuckets {
  private static final int REMEMBERED = 1024;

  private record Deletion(long index, String bucket) {}

  /** Newest first. */
  private final Deque<Deletion> latest = new ArrayDeque<>();

  private long forgottenIndex;

  void add(long index, String bucket) {
    latest.addFirst(new Deletion(index, bucket));
    if (latest.size() > REMEMBERED) {
      forgottenIndex = latest.removeLast().index;
    }
  }

  /** Whether a tenant's read at this index may show a bucket that has been deleted since. */
  boolean mayShow(long index, Request read) {
    String named = Operations.of(read).bucket(read);
    return forgottenIndex > index
        || latest.stream()
            .takeWhile(deletion -> deletion.index > index)
            .anyMatch(
                deletion ->
                    named.isEmpty()
                        ? BucketPatterns.allow(read.getCallerBucketsList(), deletion.bucket)
                        : named.equals(deletion.bucket));
  }
}
