package quarry.meta.faults.history;

import org.jspecify.annotations.Nullable;

/**
 * A put if it has an item, a rename if it has a target, and otherwise a delete.
 *
 * @param ifAbsent about the key of a put, or the target of a rename
 * @param ifVersion about the key, which for a rename is the source
 */
public record Step(
    String key,
    @Nullable Item item,
    @Nullable String to,
    boolean ifAbsent,
    @Nullable String ifMatch,
    @Nullable Long ifVersion) {
  public static Step put(Item item) {
    return new Step(item.key(), item, null, false, null, null);
  }

  public static Step delete(String key) {
    return new Step(key, null, null, false, null, null);
  }

  public static Step rename(String key, String to) {
    return new Step(key, null, to, false, null, null);
  }

  public Step onlyIfAbsent() {
    return new Step(key, item, to, true, null, null);
  }

  public Step onlyIfMatch(String etag) {
    return new Step(key, item, to, false, etag, null);
  }

  public Step onlyIfVersion(long version) {
    return new Step(key, item, to, false, null, version);
  }

  /** Whether it has a condition that a missing key fails. */
  public boolean namesStored() {
    return ifMatch != null || ifVersion != null;
  }
}
