package quarry.meta.faults.check;

import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.Retry.Answer;

/**
 * P7: every attempt at an HTTP write with an id gets the first answer. Only the displaced records
 * may be left out. {@link WritesOnce} finds a second effect.
 */
final class SameAnswers extends Checker {
  SameAnswers(Facts facts) {
    super("retries", facts);
  }

  @Override
  boolean applies() {
    return facts.hasAny(Event.Retry.class);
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
    }
  }
}
