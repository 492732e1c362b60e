package quarry.meta.faults.check;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import quarry.meta.faults.history.Change;
import quarry.meta.faults.history.Contents;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Item;

/**
 * An export equals the log at the moment that was asked for, and an archive gives every moment that
 * it says it holds.
 */
final class ExactExports extends Checker {
  ExactExports(Facts facts) {
    super("P4 exact exports", facts);
  }

  @Override
  void see(Event event) {
    if (!(event instanceof Event.Export export)) {
      return;
    }
    long index = export.call().index();
    if (!export.call().answered()) {
      require(!export.asked().archived(), "the archive held this moment: %s", export);
    } else if (index <= facts.log.end()) {
      require(isAtMomentAsked(export, index), "it is of another moment: %s", export);
      export
          .found()
          .forEach(
              (bucket, found) -> {
                Contents expected = Contents.EMPTY;
                for (Item item : objects(export.asked(), bucket, index).toList()) {
                  expected = expected.with(item);
                }
                require(
                    expected.equals(found), "in %s the log gives %s: %s", bucket, expected, export);
              });
    }
  }

  private boolean isAtMomentAsked(Event.Export export, long index) {
    Event.Export.Asked asked = export.asked();
    if (!asked.archived()) {
      return index >= facts.frontier.before(export.call().startUs());
    } else if (asked.index() != null) {
      return asked.deleted() ? index >= asked.index() : index == asked.index();
    } else if (asked.timeMs() == null) {
      return true;
    }
    Map.Entry<Long, List<Change>> last = facts.log.entries().floorEntry(index);
    Map.Entry<Long, List<Change>> next = facts.log.entries().higherEntry(index);
    return (last == null || last.getValue().getFirst().timeMs() <= asked.timeMs())
        && (next == null || next.getValue().getFirst().timeMs() > asked.timeMs());
  }

  private Stream<Item> objects(Event.Export.Asked asked, String bucket, long index) {
    if (!asked.deleted()) {
      return facts.log.objects(bucket, "", "", index);
    }
    long after = Objects.requireNonNull(asked.index());
    return facts
        .log
        .lastChanges(bucket, index)
        .filter(last -> last.index() > after && last.after() == null && last.movedTo() == null)
        .map(last -> Objects.requireNonNull(last.before()));
  }
}
