package quarry.meta.ledgerview.billing;

import java.util.HashMap;
import java.util.Map;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;

/** Takes the buckets' owners back over some entries, which it is shown in the log's order. */
final class EarlierOwners {
  /** Empty for a bucket that had no owner, or did not exist. */
  private final Map<String, String> beforeFirstChange = new HashMap<>();

  void note(ChangeEntry entry) {
    for (Change change : entry.getChangesList()) {
      OwnerChange owners = OwnerChange.in(change);
      if (owners != null) {
        beforeFirstChange.putIfAbsent(change.getBucket(), owners.before());
      }
    }
  }

  void clear() {
    beforeFirstChange.clear();
  }

  /** Returns the owners before the entries, given each bucket's at any moment among them. */
  Map<String, String> given(Map<String, String> later) {
    Map<String, String> owners = new HashMap<>(later);
    owners.putAll(beforeFirstChange);
    owners.values().removeIf(String::isEmpty);
    return owners;
  }
}
