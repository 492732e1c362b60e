package quarry.meta.transfer;

import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds a spreadsheet's lines of totals in one file, by their labels or their sizes. Such a size
 * would be billed as an object's.
 */
final class LinesOfTotals {
  /** What spreadsheets and people call that line, perhaps with a count: "Total (3 objects):". */
  private static final Pattern TOTALS =
      Pattern.compile(
          "(grand |sub-?)?(totals?|totale|totaal|sum|summe|suma|somme"
              + "|gesamt(summe|ergebnis)?|ergebnis|итого|всего|合計|合计|總計|总计|総計|합계)"
              + "( size| bytes| geral| g[eé]n[eé]ral)?:?( \\(.*\\):?)?",
          Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);

  /** A pivot table's labels. Objects have such names too, but a subtotal has no time. */
  private static final Pattern SUBTOTALS =
      Pattern.compile(
          "(.+ (totals?|ergebnis)|sum of .+):?( \\(.*\\):?)?", Pattern.CASE_INSENSITIVE);

  private static final Set<ImportColumn> TIMES =
      Set.of(ImportColumn.MODIFIED, ImportColumn.MODIFIED_UTC, ImportColumn.MODIFIED_MS);

  private static final Set<ImportColumn> DETAILS =
      EnumSet.complementOf(EnumSet.of(ImportColumn.BUCKET, ImportColumn.KEY, ImportColumn.SIZE));

  /** Among fewer rows a size may well be the sum of the others by chance, as in 1, 2 and 3. */
  private static final int MANY_ROWS = 10;

  /** Of rows that have bytes. */
  private static final class Sum {
    private long rows;
    private long bytes;
    private boolean hasBareRow;

    void add(long size, boolean isBare) {
      rows++;
      bytes += size;
      hasBareRow |= isBare;
    }

    boolean explainsBareRow(long size) {
      return size == bytes && rows >= (hasBareRow ? MANY_ROWS : 2);
    }
  }

  private final Sum ofFile = new Sum();
  private Sum sinceLastTotal = new Sum();

  /** Takes every row in order, and returns whether it is such a line. */
  boolean isNext(ImportRow row) {
    long size = sizeOf(row);
    boolean isBare = DETAILS.stream().allMatch(column -> row.text(column).isEmpty());
    if (hasLabel(row)
        || (isBare && (ofFile.explainsBareRow(size) || sinceLastTotal.explainsBareRow(size)))) {
      sinceLastTotal = new Sum();
      return true;
    }
    if (size > 0) {
      ofFile.add(size, isBare);
      sinceLastTotal.add(size, isBare);
    }
    return false;
  }

  private static long sizeOf(ImportRow row) {
    String size = row.text(ImportColumn.SIZE);
    try {
      return size.isEmpty() ? 0 : Long.parseLong(size);
    } catch (NumberFormatException _) {
      return 0; // The row is reported when it is decoded.
    }
  }

  private static boolean hasLabel(ImportRow row) {
    ImportColumn label =
        row.exact(ImportColumn.KEY) != null ? ImportColumn.KEY : ImportColumn.BUCKET;
    return row.text(ImportColumn.ETAG).isEmpty()
        && (TOTALS.matcher(row.text(label)).matches()
            || (TIMES.stream().allMatch(time -> row.text(time).isEmpty())
                && SUBTOTALS.matcher(row.text(label)).matches()));
  }
}
