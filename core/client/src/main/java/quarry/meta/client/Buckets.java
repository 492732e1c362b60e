package quarry.meta.client;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ListBuckets;

/** Lists buckets at one index. */
final class Buckets {
  private Buckets() {}

  /** Takes one page if one can hold them all. Pins are few, so a snapshot is the last resort. */
  static Indexed<List<BucketInfo>> list(Scope scope, String prefix) {
    for (int most : List.of(Limits.PAGE_BUCKETS, Limits.LONG_PAGE_BUCKETS)) {
      Indexed<BucketPage> page =
          fetch(scope, ListBuckets.newBuilder().setPrefix(prefix).setMaxBuckets(most));
      if (!page.value().getTruncated()) {
        return new Indexed<>(page.index(), infosOf(page.value()));
      }
    }
    return Snapshot.readWhole(
        scope,
        new Session(scope)::snapshot,
        snapshot -> new Indexed<>(snapshot.index(), snapshot.listBuckets(prefix)));
  }

  static List<BucketInfo> listPinned(Scope scope, String prefix, long pinId) {
    return allPages(scope, ListBuckets.newBuilder().setPrefix(prefix).setPinId(pinId)).stream()
        .map(BucketInfo::of)
        .toList();
  }

  static List<BucketDetails> describePinned(Scope scope, String prefix, long pinId) {
    ListBuckets.Builder query =
        ListBuckets.newBuilder().setPrefix(prefix).setPinId(pinId).setDetails(true);
    return allPages(scope, query).stream().map(BucketDetails::new).toList();
  }

  static List<String> withUnprovedMarks(Scope scope) {
    return allPages(scope, ListBuckets.newBuilder()).stream()
        .filter(bucket -> bucket.getComplete() && !bucket.getProved())
        .map(BucketRecord::getName)
        .toList();
  }

  private static List<BucketRecord> allPages(Scope scope, ListBuckets.Builder query) {
    List<BucketRecord> buckets = new ArrayList<>();
    while (true) {
      BucketPage page = fetch(scope, query).value();
      buckets.addAll(page.getBucketsList());
      if (!page.getTruncated()) {
        return buckets;
      }
      query.setStartAfter(buckets.get(buckets.size() - 1).getName());
    }
  }

  private static Indexed<BucketPage> fetch(Scope scope, ListBuckets.Builder query) {
    return scope.await(
        () ->
            scope.read(
                scope.newRead().setListBuckets(query),
                (reply, from) ->
                    new Indexed<>(reply.getIndex(), BucketPage.parseFrom(reply.getBody()))));
  }

  private static List<BucketInfo> infosOf(BucketPage page) {
    return page.getBucketsList().stream().map(BucketInfo::of).toList();
  }
}
