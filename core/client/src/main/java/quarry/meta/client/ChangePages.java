package quarry.meta.client;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;

/** For readers of the change stream that also follow the log's time. */
public final class ChangePages {
  private ChangePages() {}

  /** The entries with changes and those with only a time, together in the log's order. */
  public static List<ChangeEntry> allEntries(ChangePage page) {
    if (page.getTimeEntriesCount() == 0) {
      return page.getEntriesList();
    }
    return Stream.concat(page.getEntriesList().stream(), page.getTimeEntriesList().stream())
        .sorted(Comparator.comparingLong(ChangeEntry::getIndex))
        .toList();
  }
}
