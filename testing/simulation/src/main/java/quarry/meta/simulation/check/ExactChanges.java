package quarry.meta.simulation.check;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.simulation.world.Violation;

/** A page of changes holds all that its filter passes up to its cursor, and nothing else. */
final class ExactChanges {
  private ExactChanges() {}

  static void check(ServedRead read, History history) {
    if (!read.request().hasReadChanges() || read.reply().getError() != ErrorCode.OK) {
      return;
    }
    ReadChanges asked = read.request().getReadChanges();
    ChangePage page = parse(read.reply());
    Map<Long, List<Change>> expected = new TreeMap<>();
    for (long index = asked.getAfterIndex() + 1; index <= page.getLastIndex(); index++) {
      expected.put(index, passing(asked, history.step(index).changes()));
    }
    Map<Long, List<Change>> actual = new TreeMap<>();
    page.getEntriesList().forEach(entry -> actual.put(entry.getIndex(), entry.getChangesList()));
    expected.values().removeIf(List::isEmpty);
    if (!asked.getObjectModel()) {
      actual.forEach((index, seen) -> FreedBlobs.checkOldReader(seen, history.step(index)));
    }
    long hash = page.getCursor().getHash();
    Violation.unless(
        (asked.getFullEntries() || actual.equals(expected))
            && (hash == 0 || hash == history.hashAt(page.getLastIndex())),
        OneHistory.NAME,
        () -> "%s answered %s with %s, and not %s".formatted(read.node(), asked, page, expected));
  }

  private static List<Change> passing(ReadChanges asked, List<Change> logged) {
    List<Change> all =
        logged.stream()
            .filter(
                change ->
                    asked.getObjectModel()
                        || change.getKindValue() <= Change.Kind.BUCKET_DELETED_VALUE)
            .toList();
    return !asked.hasBucket()
        ? all
        : IntStream.range(0, all.size())
            .mapToObj(i -> all.get(i).toBuilder().setOrdinal(i).build())
            .filter(change -> change.getBucket().equals(asked.getBucket()))
            .filter(change -> change.getKey().startsWith(asked.getPrefix()))
            .toList();
  }

  private static ChangePage parse(Reply reply) {
    try {
      return ChangePage.parseFrom(reply.getBody());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
