package quarry.meta.faults.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32C;

/** A bucket's objects in brief, since a history has no room for whole exports. */
public record Contents(long objects, long checksum) {
  public static final Contents EMPTY = new Contents(0, 0);

  /** The same with one more object behind the others. An export has no versions. */
  public Contents with(Item item) {
    return withVersioned(item.at(item.key(), 0));
  }

  /** As {@link #with}, but the version counts. */
  public Contents withVersioned(Item item) {
    CRC32C crc = new CRC32C();
    crc.update(item.toString().getBytes(UTF_8));
    return new Contents(objects + 1, checksum * 31 + crc.getValue());
  }
}
