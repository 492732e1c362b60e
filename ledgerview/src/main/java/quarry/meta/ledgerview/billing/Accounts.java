package quarry.meta.ledgerview.billing;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Every {@link Account}, in memory. They are stored as pages, since a row for each would cost the
 * database as much again as {@code bucket_usage} does. A page's layout, and the page that a bucket
 * belongs to, are part of the database's format. For one thread.
 */
final class Accounts {
  /** With 40,000 buckets, a lone write costs a page of some kilobytes. */
  private static final int PAGES = 256;

  private record Key(String bucket, String storageClass) {}

  private final List<Map<Key, Account>> pages =
      Stream.<Map<Key, Account>>generate(HashMap::new).limit(PAGES).toList();
  private final BitSet changedPages = new BitSet(PAGES);

  Accounts(Map<Integer, ByteString> stored) {
    stored.forEach((number, page) -> decode(page, pages.get(number)));
  }

  void apply(Change change, long nowMs) {
    if (change.hasBefore()) {
      ObjectRecord before = change.getBefore();
      toChange(change.getBucket(), StorageClasses.of(before)).add(nowMs, -1, -before.getSize());
    }
    if (change.hasAfter()) {
      ObjectRecord after = change.getAfter();
      toChange(change.getBucket(), StorageClasses.of(after)).add(nowMs, 1, after.getSize());
    }
  }

  /** Makes them hold these rows of {@code bucket_usage} from now on, and keeps what has accrued. */
  void replaceHoldings(List<ViewRow> usage, long nowMs) {
    pages.forEach(page -> page.values().forEach(each -> each.set(nowMs, 0, BigInteger.ZERO)));
    changedPages.set(0, PAGES);
    for (ViewRow row : usage) {
      toChange((String) row.key().get(0), (String) row.key().get(1))
          .set(nowMs, (Long) row.values().get(0), ViewRow.widen(row.values().get(1)));
    }
  }

  /**
   * The rows of a period that ends now. In an incomplete one, any account that is known may have
   * held objects, so each has a row that says so.
   */
  List<ViewRow> rows(long nowMs, boolean complete) {
    return pages.stream()
        .flatMap(page -> page.entrySet().stream())
        .filter(account -> !complete || account.getValue().heldObjects(nowMs))
        .map(
            account ->
                new ViewRow(
                    List.of(account.getKey().bucket, account.getKey().storageClass),
                    List.of(ViewRow.narrow(account.getValue().byteMs(nowMs)))))
        .sorted((a, b) -> ViewRow.compareKeys(a.key(), b.key()))
        .toList();
  }

  /** Starts a period. */
  void restart(boolean dropEmpty) {
    for (int number = 0; number < PAGES; number++) {
      Collection<Account> page = pages.get(number).values();
      boolean changed = dropEmpty && page.removeIf(Account::isEmpty);
      for (Account account : page) {
        changed |= account.restart();
      }
      if (changed) {
        changedPages.set(number);
      }
    }
  }

  /** The pages that have changed since the last call, by number. */
  Map<Integer, ByteString> takeChangedPages() {
    Map<Integer, ByteString> changed = new TreeMap<>();
    changedPages.stream().forEach(number -> changed.put(number, encode(pages.get(number))));
    changedPages.clear();
    return changed;
  }

  private Account toChange(String bucket, String storageClass) {
    int number = Math.floorMod(bucket.hashCode(), PAGES);
    changedPages.set(number);
    return pages.get(number).computeIfAbsent(new Key(bucket, storageClass), _ -> new Account());
  }

  private static ByteString encode(Map<Key, Account> page) {
    ByteString.Output bytes = ByteString.newOutput();
    try {
      CodedOutputStream out = CodedOutputStream.newInstance(bytes);
      for (Map.Entry<Key, Account> account : page.entrySet()) {
        out.writeStringNoTag(account.getKey().bucket);
        out.writeStringNoTag(account.getKey().storageClass);
        account.getValue().write(out);
      }
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteString();
  }

  private static void decode(ByteString bytes, Map<Key, Account> page) {
    try {
      for (CodedInputStream in = bytes.newCodedInput(); !in.isAtEnd(); ) {
        page.put(new Key(in.readString(), in.readString()), Account.read(in));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
