package quarry.meta.bench.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.HashMap;
import java.util.Map;

/** Objects and bytes by bucket and storage class, or a change in them. Not thread-safe. */
public final class Totals {
  /** One row of Ledgerview's {@code bucket_usage}. */
  public record Usage(long objects, long bytes) {}

  private static final Usage NONE = new Usage(0, 0);

  /** By "bucket/class". Holds no row of zeros. */
  private final Map<String, Usage> rows;

  public Totals() {
    this(Map.of());
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  Totals(Map<String, Usage> rows) {
    this.rows = new HashMap<>(rows);
  }

  @JsonValue
  public Map<String, Usage> rows() {
    return rows;
  }

  public void add(String bucket, String storageClass, long objects, long bytes) {
    add(bucket + "/" + storageClass, objects, bytes);
  }

  public Totals plus(Totals other) {
    return combine(other, 1);
  }

  public Totals minus(Totals other) {
    return combine(other, -1);
  }

  private Totals combine(Totals other, int sign) {
    Totals result = new Totals(rows);
    other.rows.forEach((row, usage) -> result.add(row, sign * usage.objects, sign * usage.bytes));
    return result;
  }

  private void add(String row, long objects, long bytes) {
    Usage old = rows.getOrDefault(row, NONE);
    Usage sum = new Usage(old.objects + objects, old.bytes + bytes);
    if (sum.equals(NONE)) {
      rows.remove(row);
    } else {
      rows.put(row, sum);
    }
  }
}
