package quarry.meta.listenerstore.run;

import java.util.HexFormat;
import quarry.meta.listenerstore.page.PageFormat;

/**
 * What the manifest records of a run. Its file holds, in this order:
 *
 * <pre>
 * pages of rows, each followed by its overflow pages
 * index pages    for each page of rows: a key that parts it from the last, its number, and the
 *                {@link Entries#weight} of the rows before it
 * filter pages   its {@link KeyFilter}, in the base
 * hash pages     its {@link HashIndex}, if any
 * root pages     the first key of each index page, then the lowest key above the run
 * </pre>
 *
 * @param id random, so that equal names mean equal bytes on any node
 * @param checksum of the whole file: its CRC-32C above its CRC-32
 */
public record RunSummary(
    long id,
    long checksum,
    boolean isBase,
    int indexAt,
    int filterAt,
    int hashAt,
    int rootAt,
    int pages,
    int deletes,
    int weight) {
  public static final String SUFFIX = ".run";

  public static String nameOf(long id) {
    return HexFormat.of().toHexDigits(id) + SUFFIX;
  }

  public String name() {
    return nameOf(id);
  }

  public long bytes() {
    return (long) pages * PageFormat.SIZE;
  }
}
