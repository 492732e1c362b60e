package quarry.meta.client;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.ListBuckets;

/** Gathers the pages of a bucket listing. */
final class Buckets {
  private Buckets() {}

  /** Lists at the given pin, or at no pin for 0. The index is that of the first, oldest page. */
  static Indexed<List<BucketInfo>> list(Scope scope, String prefix, long pinId) {
    ListBuckets.Builder query = ListBuckets.newBuilder().setPrefix(prefix).setPinId(pinId);
    List<BucketInfo> buckets = new ArrayList<>();
    long index = Long.MAX_VALUE;
    while (true) {
      Indexed<BucketPage> page =
          scope.await(
              () ->
                  scope.read(
                      scope.newRead().setListBuckets(query),
                      (reply, from) ->
                          new Indexed<>(reply.getIndex(), BucketPage.parseFrom(reply.getBody()))));
      index = Math.min(index, page.index());
      page.value().getBucketsList().forEach(bucket -> buckets.add(BucketInfo.of(bucket)));
      if (!page.value().getTruncated()) {
        return new Indexed<>(index, List.copyOf(buckets));
      }
      query.setStartAfter(buckets.get(buckets.size() - 1).name());
    }
  }
}
