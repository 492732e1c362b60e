package quarry.meta.faults.check;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Listed;
import quarry.meta.faults.history.Query;
import quarry.meta.protocol.wire.ErrorCode;

/** P6: whatever has happened to a node, its answer is exactly what the log gives at its index. */
final class RightAnswers extends Checker {
  /** Any other error tells the caller that a valid read is wrong. Over HTTP, silence is unknown. */
  private static final Set<ErrorCode> REFUSALS =
      Set.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.OUTCOME_UNKNOWN,
          ErrorCode.PIN_LOST,
          ErrorCode.CURSOR_COMPACTED,
          // The check of the change stream objects to this one.
          ErrorCode.CURSOR_AHEAD);

  RightAnswers(Facts facts) {
    super("P6 right answers", facts);
  }

  @Override
  void see(Event event) {
    if (!(event instanceof Event.Read read) || read.call().index() > facts.log.end()) {
      return;
    }
    if (!read.call().answered()) {
      if (!REFUSALS.contains(read.call().outcome())) {
        violated("no fault excuses this error: " + read);
      }
      return;
    }
    long index = read.call().index();
    if (read.call().outcome() != ErrorCode.OK) {
      violated("the bucket exists: " + read);
    } else if (read.freshness().mode() == Freshness.Mode.PINNED
        && index != read.freshness().value()) {
      violated("the page is not at its pin: " + read);
    } else if (read instanceof Event.Stat stat) {
      List<Item> expected = asShown(stat(stat, index), stat);
      require(expected.equals(stat.found()), "the log gives %s: %s", expected, stat);
    } else if (read instanceof Event.Page page) {
      check(page, index);
    }
  }

  private static List<Item> asShown(List<Item> items, Event.Read read) {
    return read.call().way().equals(Call.S3) ? items.stream().map(Item::asS3Shows).toList() : items;
  }

  private List<Item> stat(Event.Stat stat, long index) {
    List<Item> found = new ArrayList<>();
    for (String key : stat.keys()) {
      Item item = facts.log.get(stat.bucket(), key, index);
      if (item != null) {
        found.add(item);
      }
    }
    return found;
  }

  /** A page may be short, and may promise more when there is none. */
  private void check(Event.Page page, long index) {
    Listed got = page.listed();
    int count = Math.min(got.items().size() + got.prefixes().size(), page.query().maxKeys());
    Listed expected = list(page.query(), count, index);
    require(
        asShown(expected.items(), page).equals(got.items())
            && expected.prefixes().equals(got.prefixes())
            && (got.more() || !expected.more()),
        "the log gives %s: %s",
        expected,
        page);
  }

  private Listed list(Query query, int count, long index) {
    List<Item> items = new ArrayList<>();
    List<String> prefixes = new ArrayList<>();
    Iterator<Item> objects =
        facts.log.objects(query.bucket(), query.prefix(), query.after(), index).iterator();
    String last = query.after();
    while (objects.hasNext()) {
      Item item = objects.next();
      String delimiter = query.delimiter();
      int cut = delimiter.isEmpty() ? -1 : item.key().indexOf(delimiter, query.prefix().length());
      String name = cut < 0 ? item.key() : item.key().substring(0, cut + delimiter.length());
      if (name.compareTo(last) <= 0) {
        continue;
      }
      if (items.size() + prefixes.size() == count) {
        return new Listed(items, prefixes, true);
      }
      last = name;
      if (cut < 0) {
        items.add(query.fullRecords() ? item : item.asListed());
      } else {
        prefixes.add(name);
      }
    }
    return new Listed(items, prefixes, false);
  }
}
