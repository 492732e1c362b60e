package quarry.meta.ledgerview.billing;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Every {@link Account}, in memory. They are stored as pages, since a row for each would cost the
 * database as much again as {@code bucket_usage} does. The page that a bucket belongs to is part of
 * the database's format. For one thread.
 */
final class Accounts {
  /** With 40,000 buckets, a lone write costs a page of some kilobytes. */
  private static final int PAGE_BITS = 8;

  static final int PAGES = 1 << PAGE_BITS;
  private static final int CELLS_PER_ROW = 3;
  private static final int GOLDEN_RATIO = 0x9E3779B9;

  private final List<AccountPage> pages = Stream.generate(AccountPage::new).limit(PAGES).toList();
  private final BitSet changedPages = new BitSet(PAGES);

  private final int firstPage;

  /** The buckets' own accounts. */
  Accounts(Map<Integer, ByteString> stored) {
    this(stored, 0);
  }

  /** Those in the {@link #PAGES} pages from a number on. */
  Accounts(Map<Integer, ByteString> stored, int firstPage) {
    this.firstPage = firstPage;
    for (int number = 0; number < PAGES; number++) {
      pages.get(number).decode(stored.getOrDefault(firstPage + number, ByteString.EMPTY));
    }
  }

  void apply(String bucket, Change change, long nowMs) {
    int objects = BilledKinds.objectsPerRecord(change);
    if (change.hasBefore()) {
      ObjectRecord before = change.getBefore();
      toChange(bucket, StorageClasses.of(before)).add(nowMs, -objects, -before.getSize());
    }
    if (change.hasAfter()) {
      ObjectRecord after = change.getAfter();
      toChange(bucket, StorageClasses.of(after)).add(nowMs, objects, after.getSize());
    }
  }

  /** Makes them hold these rows of {@code bucket_usage} from now on, and keeps what has accrued. */
  void replaceHoldings(List<ViewRow> usage, long nowMs) {
    for (AccountPage page : pages) {
      for (String bucket : page.buckets()) {
        page.accountsOf(bucket).forEach(account -> account.set(nowMs, 0, BigInteger.ZERO));
      }
    }
    changedPages.set(0, PAGES);
    for (ViewRow row : usage) {
      hold((String) row.key().get(0), (String) row.key().get(1), row.values(), nowMs);
    }
  }

  /** Makes one account hold this from now on: see {@link Account#holding}. */
  void hold(String bucket, String storageClass, List<Object> holding, long nowMs) {
    toChange(bucket, storageClass).set(nowMs, (Long) holding.get(0), ViewRow.widen(holding.get(1)));
  }

  void empty(String bucket, long nowMs) {
    of(bucket).forEach(account -> hold(bucket, account.storageClass, List.of(0L, 0L), nowMs));
  }

  List<Account> of(String bucket) {
    return pages.get(pageOf(bucket)).accountsOf(bucket);
  }

  /** What they hold, as rows of {@code bucket_usage}. */
  List<ViewRow> holdings() {
    return holdings(_ -> true);
  }

  List<ViewRow> holdings(Predicate<String> buckets) {
    List<ViewRow> rows = new ArrayList<>();
    for (AccountPage page : pages) {
      for (String bucket : page.buckets()) {
        for (Account account :
            buckets.test(bucket) ? page.accountsOf(bucket) : List.<Account>of()) {
          if (!account.isEmpty()) {
            rows.add(new ViewRow(List.of(bucket, account.storageClass), account.holding()));
          }
        }
      }
    }
    return rows;
  }

  /**
   * The rows of a period that ends now, sorted. In an incomplete one, any account that is known may
   * have held objects, so each has a row that says so.
   */
  List<ViewRow> rows(long nowMs, boolean complete) {
    NavigableMap<String, AccountPage> buckets = new TreeMap<>();
    pages.forEach(page -> page.buckets().forEach(bucket -> buckets.put(bucket, page)));
    List<Object> cells = new ArrayList<>();
    buckets.forEach(
        (bucket, page) -> {
          for (Account account : page.accountsOf(bucket)) {
            if (!complete || account.heldObjects(nowMs)) {
              Object byteMs = ViewRow.narrow(account.byteMs(nowMs));
              Collections.addAll(cells, bucket, account.storageClass, byteMs);
            }
          }
        });
    // Made as they are read: whole rows that wait to be staged would lengthen the collector's
    // pauses.
    return new AbstractList<>() {
      @Override
      public ViewRow get(int row) {
        int at = row * CELLS_PER_ROW;
        return new ViewRow(List.of(cells.get(at), cells.get(at + 1)), List.of(cells.get(at + 2)));
      }

      @Override
      public int size() {
        return cells.size() / CELLS_PER_ROW;
      }
    };
  }

  /** Starts a period. */
  void restart(boolean dropEmpty) {
    for (int number = 0; number < PAGES; number++) {
      if (pages.get(number).restart(dropEmpty)) {
        changedPages.set(number);
      }
    }
  }

  /** The pages that have changed since the last call, by number. */
  Map<Integer, ByteString> takeChangedPages() {
    Map<Integer, ByteString> changed = new TreeMap<>();
    changedPages.stream()
        .forEach(number -> changed.put(firstPage + number, pages.get(number).encode()));
    changedPages.clear();
    return changed;
  }

  /** Every page that has an account, by number. */
  Map<Integer, ByteString> allPages() {
    Map<Integer, ByteString> all = new TreeMap<>();
    for (int number = 0; number < PAGES; number++) {
      if (!pages.get(number).buckets().isEmpty()) {
        all.put(firstPage + number, pages.get(number).encode());
      }
    }
    return all;
  }

  private Account toChange(String bucket, String storageClass) {
    int number = pageOf(bucket);
    changedPages.set(number);
    return pages.get(number).accountOf(bucket, storageClass);
  }

  /** By the top bits, so that a page's buckets do not share the low ones that its map goes by. */
  private static int pageOf(String bucket) {
    return (bucket.hashCode() * GOLDEN_RATIO) >>> (Integer.SIZE - PAGE_BITS);
  }
}
