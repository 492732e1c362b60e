package quarry.meta.client;

import java.util.Optional;

/**
 * The answer to a stat. A missing key is an answer too, not an error.
 *
 * @param index the log index that the answer reflects
 */
public record Lookup(long index, Optional<ObjectInfo> object) {
  public boolean exists() {
    return object.isPresent();
  }
}
