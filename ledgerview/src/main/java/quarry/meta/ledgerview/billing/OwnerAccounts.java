package quarry.meta.ledgerview.billing;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.protocol.wire.Change;

/**
 * What each owner has held of each bucket. These accounts stand beside the buckets' own, which do
 * not depend on owners. A bucket without an owner has none. For one thread.
 *
 * <p>An account is named by its bucket, a slash and its owner. The one without a class holds one
 * object for as long as the bucket has that owner. Part of the format.
 */
final class OwnerAccounts {
  private static final String NO_CLASS = "";

  private final Accounts buckets;
  private final Accounts owned;

  /** For each bucket that has an owner, the name of that owner's accounts. */
  private final Map<String, String> names = new HashMap<>();

  OwnerAccounts(Accounts buckets, Map<Integer, ByteString> stored) {
    this.buckets = buckets;
    this.owned = new Accounts(stored, Accounts.PAGES);
    for (ViewRow row : owned.holdings()) {
      if (row.key().get(1).equals(NO_CLASS)) {
        String name = (String) row.key().get(0);
        names.put(bucketIn(name), name);
      }
    }
  }

  /** Must follow the same change to the buckets' accounts. */
  void apply(Change change, long nowMs) {
    OwnerChange owners = OwnerChange.in(change);
    String name = names.get(change.getBucket());
    if (owners != null) {
      setOwner(change.getBucket(), owners.after(), nowMs);
    } else if (name != null) {
      owned.apply(name, change, nowMs);
    }
  }

  /** Must follow any replacement of the buckets' holdings. It keeps what has accrued. */
  void replaceOwners(Map<String, String> owners, long nowMs) {
    List.copyOf(names.keySet()).forEach(bucket -> setOwner(bucket, "", nowMs));
    owners.forEach((bucket, owner) -> setOwner(bucket, owner, nowMs));
  }

  private void setOwner(String bucket, String owner, long nowMs) {
    String former = names.remove(bucket);
    if (former != null) {
      owned.empty(former, nowMs);
    }
    if (!owner.isEmpty()) {
      String name = bucket + '/' + owner;
      names.put(bucket, name);
      owned.hold(name, NO_CLASS, List.of(1L, 0L), nowMs);
      for (Account account : buckets.of(bucket)) {
        owned.hold(name, account.storageClass, account.holding(), nowMs);
      }
    }
  }

  /** Empty if it has none. */
  String ownerOf(String bucket) {
    String name = names.get(bucket);
    return name == null ? "" : ownerIn(name);
  }

  /** By bucket. */
  Map<String, String> owners() {
    Map<String, String> owners = new HashMap<>();
    names.forEach((bucket, name) -> owners.put(bucket, ownerIn(name)));
    return owners;
  }

  /** The {@link PeriodUsage#OWNER_ROWS} of a period that ends now, sorted. */
  List<ViewRow> rows(long nowMs) {
    List<ViewRow> rows = new ArrayList<>();
    for (ViewRow row : owned.rows(nowMs, true)) {
      String name = (String) row.key().get(0);
      if (!row.values().contains(0L)) {
        rows.add(
            new ViewRow(List.of(bucketIn(name), row.key().get(1), ownerIn(name)), row.values()));
      }
    }
    rows.sort((a, b) -> ViewRow.compareKeys(a.key(), b.key()));
    return rows;
  }

  /** Starts a period. */
  void restart() {
    owned.restart(true);
  }

  Map<Integer, ByteString> takeChangedPages() {
    return owned.takeChangedPages();
  }

  Map<Integer, ByteString> allPages() {
    return owned.allPages();
  }

  private static String bucketIn(String name) {
    return name.substring(0, name.indexOf('/'));
  }

  private static String ownerIn(String name) {
    return name.substring(name.indexOf('/') + 1);
  }
}
