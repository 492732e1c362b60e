package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.PayloadExtension;
import quarry.meta.namespace.codec.RememberedAnswer;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.SessionEvent;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.protocol.Feature;
import quarry.meta.protocol.wire.LeaderTime;
import quarry.meta.protocol.wire.Reply;

/** A log entry from its first decision until it is applied, with the callers who wait for it. */
final class Draft {
  private static final int OVERHEAD_BYTES = 16;

  /** Makes a caller's reply, given the index at which the entry was committed. */
  interface Result {
    Reply.Builder at(long committedIndex);
  }

  private record Waiter(Consumer<Reply> done, Result result, boolean wantsTime) {}

  private final long number;
  private final long timeMs;
  private final boolean logsOldDigests;
  private final List<Effect> effects = new ArrayList<>();
  private final List<SessionEvent> events = new ArrayList<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private final PayloadExtension extension = PayloadExtension.mutable();
  private String author = "";
  private long serial;
  private long objects;
  private long digest;
  private int bytes;
  private long weight;
  private int heldKeys;
  private long heldBytes;
  private long oldBytes;
  private long index;

  Draft(Totals previous, long timeMs, int formatLevel) {
    logsOldDigests = Feature.OLD_DIGESTS.isOnAt(formatLevel);
    number = previous.payloads() + 1;
    this.timeMs = timeMs;
    serial = previous.serial();
    objects = previous.objects();
    digest = previous.digest();
  }

  /** Returns its place among all payloads. */
  long number() {
    return number;
  }

  /** Counts the weight of an effect that will be added as the entry closes. */
  void reserveWeight(int effectWeight) {
    weight += effectWeight;
  }

  long timeMs() {
    return timeMs;
  }

  /** Returns the last number used for a version. */
  long serial() {
    return serial;
  }

  void useSerials(long count) {
    serial += count;
  }

  /** Returns about how long the payload is. */
  int bytes() {
    return bytes;
  }

  /** Returns what its effects weigh in the change stream. */
  long weight() {
    return weight;
  }

  int heldKeys() {
    return heldKeys;
  }

  long heldBytes() {
    return heldBytes;
  }

  long oldBytes() {
    return oldBytes;
  }

  /** Returns 0 until it is committed. */
  long index() {
    return index;
  }

  List<Effect> effects() {
    return effects;
  }

  List<RememberedAnswer> answers() {
    return extension.answers();
  }

  /** Takes a change with its whole old value, and returns it as it is logged. */
  Effect add(Effect change) {
    RowKey key = change.key();
    long oldDigest = key.digestWith(change.before());
    digest += key.digestWith(change.after()) - oldDigest;
    objects += key.objectsWith(change.after()) - key.objectsWith(change.before());
    bytes += key.bytes().length + Effect.length(change.before()) + Effect.length(change.after());
    Effect effect = Effect.of(key, change.before(), change.after());
    if (logsOldDigests
        && oldDigest != 0
        && Effect.length(effect.before()) < Effect.length(change.before())) {
      extension.oldDigests().put(effects.size(), oldDigest);
    }
    effects.add(effect);
    weight += effect.weight();
    return effect;
  }

  /** Names the credential of the next effect and of those after it. */
  void markAuthor(String name) {
    if (!name.equals(author)) {
      author = name;
      extension.authors().add(new PayloadExtension.Author(effects.size(), name));
      bytes += name.length();
    }
  }

  /** Says that the next two effects are a rename. */
  void markMove(RowKey target) {
    weight += target.bytes().length;
    extension.moves().add(effects.size());
  }

  /** Says that the next effect is in a bucket whose records may share blobs. */
  void markShare(List<ByteString> frees) {
    int freedBytes = frees.stream().mapToInt(ByteString::size).sum();
    bytes += freedBytes;
    weight += freedBytes;
    extension.shares().add(new PayloadExtension.Share(effects.size(), frees));
  }

  void add(PayloadExtension.Span span) {
    extension.spans().add(span);
  }

  void add(RememberedAnswer answer) {
    extension.answers().add(answer);
    bytes += RememberedAnswer.LIKELY_BYTES;
  }

  void add(SessionEvent event) {
    events.add(event);
  }

  void add(PayloadExtension.Setting setting) {
    extension.settings().add(setting);
    bytes += setting.name().length() + (setting.value() == null ? 0 : setting.value().size());
  }

  /** Replies once this entry commits, though the outcome may belong to an earlier one. */
  void answerOnCommit(PendingWrite attempt, Result result) {
    waiters.add(new Waiter(attempt.done(), result, attempt.request.hasDecideBy()));
    bytes += OVERHEAD_BYTES;
    heldKeys += attempt.weight();
    heldBytes += attempt.cost();
    oldBytes += attempt.oldBytes;
  }

  Payload toPayload() {
    return new Payload(
        new Totals(number, timeMs, serial, objects, digest), effects, events, extension);
  }

  /** Reads the clock once for all replies. An early time only shortens a caller's next bound. */
  void committed(long committedIndex, DeadlineClock clock) {
    index = committedIndex;
    LeaderTime now = null;
    for (Waiter waiter : waiters) {
      Reply.Builder reply = waiter.result.at(committedIndex);
      if (waiter.wantsTime) {
        now = now == null ? clock.now() : now;
        reply.setLeaderTime(now);
      }
      waiter.done.accept(reply.build());
    }
    waiters.clear();
  }

  /** Answers whoever still waits. */
  void abandon(Reply reply) {
    waiters.forEach(waiter -> waiter.done.accept(reply));
    waiters.clear();
  }
}
