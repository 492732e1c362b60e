package quarry.meta.transfer;

import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.Texts;
import quarry.meta.remote.OldStore;

/**
 * Checks a bucket's records against the old store's whole listing, since an inventory can have a
 * hole anywhere. It looks each key up, because some stores list folder by folder, and so not in the
 * keys' order. For one use, by one thread.
 */
final class OldListing {
  private static final int KEYS_AT_ONCE = 500;
  private static final int NAMED_PER_BUCKET = 100;

  private final QuarryClient client;
  private final String bucket;
  private final Observer observer;
  private long recorded;
  private long unrecorded;

  OldListing(QuarryClient client, String bucket, Observer observer) {
    this.client = client;
    this.bucket = bucket;
    this.observer = observer;
  }

  void check(Stream<OldStore.Listed> listing) {
    listing.gather(Gatherers.windowFixed(KEYS_AT_ONCE)).forEach(this::lookUp);
  }

  /** How many listed objects have their record. */
  long recorded() {
    return recorded;
  }

  /** How many have none, or another object's. */
  long unrecorded() {
    return unrecorded;
  }

  private void lookUp(List<OldStore.Listed> objects) {
    List<Optional<ObjectInfo>> records =
        client.statMany(bucket, objects.stream().map(OldStore.Listed::key).toList()).value();
    for (int i = 0; i < objects.size(); i++) {
      String problem = problemOf(objects.get(i), records.get(i).orElse(null));
      if (problem == null) {
        recorded++;
      } else if (++unrecorded <= NAMED_PER_BUCKET) {
        observer.onNotice(Texts.quote(bucket + "/" + objects.get(i).key()) + " " + problem);
      }
    }
  }

  private static @Nullable String problemOf(OldStore.Listed object, @Nullable ObjectInfo record) {
    if (record == null) {
      return "is in the old store, and not in the inventory";
    }
    return record.size() == object.size() && record.etag().equals(object.etag())
        ? null
        : "has another etag or size in the old store than in the inventory";
  }
}
