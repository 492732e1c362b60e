package quarry.meta.ledgerview.audit;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.meta.ledgerview.billing.PeriodUsage;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.periods.StoredPeriod;

/**
 * A calendar month's storage, by bucket and class, and perhaps by owner. A gigabyte-month is 10^9
 * bytes held for the whole of that month, in UTC.
 */
public record Bill(MonthCoverage coverage, boolean byOwner, List<Line> lines) {
  public static final long GIGABYTE = 1_000_000_000;

  /** One byte for the whole month still shows. */
  private static final int DECIMALS = 9;

  /** {@code byteMs} is exact. The owner is empty for time without one, or in a bill by bucket. */
  public record Line(String owner, String bucket, String storageClass, BigInteger byteMs) {}

  /**
   * Adds up the periods' rows.
   *
   * @throws IllegalStateException if any of them is not as it was closed
   */
  public static Bill read(DatabaseSnapshot snapshot, MonthCoverage coverage) {
    return read(snapshot, coverage, false);
  }

  /** The same, with each bucket's amounts divided among the owners that it had. */
  public static Bill readByOwner(DatabaseSnapshot snapshot, MonthCoverage coverage) {
    return read(snapshot, coverage, true);
  }

  private static Bill read(DatabaseSnapshot snapshot, MonthCoverage coverage, boolean byOwner) {
    Map<List<Object>, BigInteger> sums = new HashMap<>();
    for (StoredPeriod stored : coverage.periods()) {
      PeriodUsage usage = snapshot.periods().rows(stored.period());
      if (!stored.matches(usage)) {
        throw new IllegalStateException(
            ("the period from %s does not match the checksum that it was closed with;"
                    + " `ledgerview verify --archive` shows what it should hold")
                .formatted(stored.period().span()));
      }
      for (ViewRow row : usage.rows()) {
        sums.merge(keyOf("", row), amountOf(row), BigInteger::add);
      }
      for (ViewRow row : byOwner ? usage.ownerRows() : List.<ViewRow>of()) {
        sums.merge(keyOf(row.key().getLast(), row), amountOf(row), BigInteger::add);
        sums.merge(keyOf("", row), amountOf(row).negate(), BigInteger::add);
      }
    }
    return new Bill(
        coverage,
        byOwner,
        sums.entrySet().stream()
            .filter(sum -> !byOwner || sum.getValue().signum() != 0)
            .sorted(Map.Entry.comparingByKey(ViewRow::compareKeys))
            .map(sum -> lineOf(sum.getKey(), sum.getValue()))
            .toList());
  }

  private static List<Object> keyOf(Object owner, ViewRow row) {
    return List.of(owner, row.key().get(0), row.key().get(1));
  }

  private static BigInteger amountOf(ViewRow row) {
    return ViewRow.widen(row.values().getFirst());
  }

  private static Line lineOf(List<Object> key, BigInteger byteMs) {
    return new Line((String) key.get(0), (String) key.get(1), (String) key.get(2), byteMs);
  }

  public BigInteger byteMs() {
    return lines.stream().map(Line::byteMs).reduce(BigInteger.ZERO, BigInteger::add);
  }

  /** Rounded half to even, once. */
  public BigDecimal gigabyteMonths(BigInteger byteMs) {
    BigDecimal unit = BigDecimal.valueOf(GIGABYTE).multiply(BigDecimal.valueOf(coverage.monthMs()));
    return new BigDecimal(byteMs).divide(unit, DECIMALS, RoundingMode.HALF_EVEN);
  }

  /** Whether every moment of the month is in it, exactly. */
  public boolean isComplete() {
    return !coverage.isOpen() && coverage.flaws().isEmpty();
  }

  /** RFC 4180, with a header. */
  public String toCsv() {
    StringBuilder csv = new StringBuilder(byOwner ? "month,owner," : "month,");
    csv.append("bucket,storage_class,gb_months,byte_ms,complete");
    for (Line line : lines) {
      csv.append("\r\n")
          .append(coverage.month())
          .append(byOwner ? "," + Csv.name(line.owner) + "," : ",")
          .append(
              String.join(
                  ",",
                  Csv.name(line.bucket),
                  Csv.name(line.storageClass),
                  gigabyteMonths(line.byteMs).toPlainString(),
                  line.byteMs.toString(),
                  isComplete() ? "1" : "0"));
    }
    return csv.append("\r\n").toString();
  }
}
