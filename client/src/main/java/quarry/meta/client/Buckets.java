package quarry.meta.client;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.ListBuckets;

/** Gathers the pages of a bucket listing. */
final class Buckets {
  private Buckets() {}

  /** Lists at the given pin, or at no pin for 0. */
  static List<BucketInfo> list(Scope scope, String prefix, long pinId) {
    ListBuckets.Builder query = ListBuckets.newBuilder().setPrefix(prefix).setPinId(pinId);
    List<BucketInfo> buckets = new ArrayList<>();
    while (true) {
      BucketPage page =
          scope.await(
              () ->
                  scope.call(
                      scope.read().setListBuckets(query),
                      (reply, from) -> BucketPage.parseFrom(reply.getBody())));
      page.getBucketsList().forEach(bucket -> buckets.add(BucketInfo.of(bucket)));
      if (!page.getTruncated()) {
        return List.copyOf(buckets);
      }
      query.setStartAfter(buckets.get(buckets.size() - 1).name());
    }
  }
}
