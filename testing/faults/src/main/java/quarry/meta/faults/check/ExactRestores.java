package quarry.meta.faults.check;

import quarry.meta.faults.history.Contents;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Item;

/**
 * A restored cluster serves exactly what the log gives at its backup's index, with versions. That
 * index is the one asked of the archive, or covers all that was known when the backup began.
 */
final class ExactRestores extends Checker {
  ExactRestores(Facts facts) {
    super("restores", facts);
  }

  @Override
  boolean applies() {
    return facts.hasAny(Event.Restore.class);
  }

  @Override
  void see(Event event) {
    if (!(event instanceof Event.Restore restore) || restore.call().index() > facts.log.end()) {
      return;
    }
    long index = restore.call().index();
    Long asked = restore.asked();
    require(
        asked == null ? index >= facts.frontier.before(restore.call().startUs()) : index == asked,
        "it is of another moment: %s",
        restore);
    restore
        .found()
        .forEach(
            (bucket, found) -> {
              Contents expected = Contents.EMPTY;
              for (Item item : facts.log.objects(bucket, "", "", index).toList()) {
                expected = expected.withVersioned(item);
              }
              require(
                  expected.equals(found), "in %s the log gives %s: %s", bucket, expected, restore);
            });
  }
}
