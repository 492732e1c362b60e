package quarry.meta.faults.history;

import org.jspecify.annotations.Nullable;

/**
 * A put if it has an item, a rename if it has a target, and otherwise a delete.
 *
 * @param ifAbsent about the key of a put, or the target of a rename
 */
public record Step(
    String key,
    @Nullable Item item,
    @Nullable String to,
    boolean ifAbsent,
    @Nullable String ifMatch) {
  public static Step put(Item item) {
    return new Step(item.key(), item, null, false, null);
  }

  public static Step delete(String key) {
    return new Step(key, null, null, false, null);
  }

  public static Step rename(String key, String to) {
    return new Step(key, null, to, false, null);
  }

  public Step onlyIfAbsent() {
    return new Step(key, item, to, true, null);
  }

  public Step onlyIfMatch(String etag) {
    return new Step(key, item, to, false, etag);
  }
}
