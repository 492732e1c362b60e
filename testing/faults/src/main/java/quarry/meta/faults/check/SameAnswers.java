package quarry.meta.faults.check;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.Retry.Answer;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Step;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * P7: every attempt at an HTTP write with an id gets the first answer. Only the displaced records
 * may be left out. An S3 write with no condition may instead succeed again, at an index where its
 * key holds what it leaves. {@link WritesOnce} finds a second effect.
 */
final class SameAnswers extends Checker {
  SameAnswers(Facts facts) {
    super("retries", facts);
  }

  @Override
  boolean applies() {
    return facts.hasAny(Event.Retry.class) || facts.hasAny(Event.Resend.class);
  }

  @Override
  void see(Event event) {
    if (event instanceof Event.Retry retry) {
      Answer first = retry.first();
      Answer again = retry.again();
      require(
          first.outcome() == again.outcome()
              && first.index() == again.index()
              && first.version() == again.version()
              && (first.displaced() == null
                  || again.displaced() == null
                  || first.displaced().equals(again.displaced())),
          "the answers differ: %s",
          retry);
    } else if (event instanceof Event.Resend resend
        && resend.call().outcome() == ErrorCode.OK
        && resend.call().index() <= facts.log.end()) {
      long known = facts.frontier.before(resend.call().startUs());
      require(
          resend.call().index() > known,
          "index %d was in use before this began: %s",
          known,
          resend);
      require(
          resend.steps().stream().allMatch(step -> isInLog(resend, step)),
          "the log does not bear out: %s",
          resend);
    }
  }

  /** A put must be among its entry's changes. A delete may also have found nothing. */
  private boolean isInLog(Event.Resend resend, Step step) {
    long index = resend.call().index();
    String left = etagOf(step.item());
    return (left.isEmpty() && facts.log.get(resend.bucket(), step.key(), index - 1) == null)
        || facts.log.entries().getOrDefault(index, List.of()).stream()
            .filter(change -> change.bucket().equals(resend.bucket()))
            .anyMatch(
                change -> change.key().equals(step.key()) && etagOf(change.after()).equals(left));
  }

  private static String etagOf(@Nullable Item item) {
    return item == null ? "" : item.etag();
  }
}
