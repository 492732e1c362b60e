package quarry.meta.namespace.write.op;

import static java.time.Instant.ofEpochMilli;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteOp;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.ClockHistory;
import quarry.meta.protocol.TimeReset;
import quarry.meta.protocol.TimeStep;
import quarry.meta.protocol.UnwatchedTime;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/**
 * The operator's word that the voters' clocks are right. It confirms their steps, and sets the
 * log's time back to them if it is ahead. Both are recorded in the settings.
 */
public final class ResetTimeOp implements WriteOp {
  /** An operator's request has no id, so it is never answered without being decided. */
  private String message = "";

  private final boolean wereRight;

  public ResetTimeOp() {
    this(false);
  }

  /**
   * With {@code wereRight}, the operator also {@link ClockHistory#vouchedFor vouches} for the past.
   */
  public ResetTimeOp(boolean wereRight) {
    this.wereRight = wereRight;
  }

  @Override
  public Outcome decide(Transaction txn) throws WriteRefusal {
    // This begins an entry, and so logs a step that the clocks have only just made.
    long fromMs = txn.timeMs();
    OptionalLong agreed = txn.majorityMillis();
    if (agreed.isEmpty()) {
      throw new WriteRefusal(
          ErrorCode.INVALID_ARGUMENT, "no majority of voters agrees on the time; set their clocks");
    }
    long toMs = agreed.getAsLong();
    ClockHistory history = withUnloggedStep(ClockHistory.in(txn.settings()::get), fromMs, toMs);
    ClockDoubt open = history.open();
    if (wereRight
        && history.explainingRestartMs().isEmpty()
        && (fromMs - toMs > TimeStep.TOLERANCE_MS || (open != null && !open.mayBeHarmless()))) {
      throw new WriteRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "the clocks have gone back, so they were not always right; leave out --were-right");
    }
    List<String> done = new ArrayList<>();
    if (fromMs > toMs) {
      String name = TimeReset.nameOf(txn.settings().under(TimeReset.PREFIX).size() + 1);
      txn.setSettings(txn.settings().with(name, new TimeReset(fromMs, toMs).value()));
      txn.startEntryAt(toMs);
      done.add(
          "Set the log's time from %s to %s".formatted(ofEpochMilli(fromMs), ofEpochMilli(toMs)));
    }
    confirm(txn, history, toMs, done);
    if (!UnwatchedTime.decode(txn.settings().get(UnwatchedTime.SETTING)).isEmpty()) {
      txn.setSettings(
          txn.settings().with(UnwatchedTime.SETTING, new UnwatchedTime(toMs, toMs).encode()));
      done.add("Confirmed any outages under earlier releases");
    }
    message =
        done.isEmpty() ? "The log's time is not ahead; nothing changed" : String.join(". ", done);
    return new Outcome(ErrorCode.OK, fromMs, toMs);
  }

  private static ClockHistory withUnloggedStep(ClockHistory logged, long logMs, long clockMs) {
    long unloggedMs = clockMs - logged.lastClockMs(logMs);
    return unloggedMs < -TimeStep.TOLERANCE_MS
        ? logged.stepped(logMs, clockMs, unloggedMs)
        : logged;
  }

  private void confirm(Transaction txn, ClockHistory history, long clockMs, List<String> done) {
    ClockHistory logged = ClockHistory.in(txn.settings()::get);
    ClockDoubt open = history.open();
    if (open != null) {
      done.add("Confirmed the time %s, after %s".formatted(ofEpochMilli(clockMs), open.steps()));
    }
    ClockHistory confirmed = (wereRight ? history.vouchedFor() : history).confirmed(clockMs);
    if (!confirmed.equals(logged)) {
      txn.setSettings(txn.settings().withAll(confirmed.settings()));
    }
    for (ClockDoubt doubt : confirmed.doubts()) {
      if (!logged.doubts().contains(doubt)) {
        done.add(
            "Billing periods from %s to %s are not exact"
                .formatted(ofEpochMilli(doubt.fromMs()), ofEpochMilli(doubt.toMs())));
      }
    }
    if (!wereRight && history.explainingRestartMs().isPresent()) {
      done.add("A mirror that ran through the restart keeps earlier ones that it saw to be right");
    }
  }

  @Override
  public Reply.Builder reply(Outcome outcome) {
    return Reply.newBuilder().setMessage(message);
  }
}
