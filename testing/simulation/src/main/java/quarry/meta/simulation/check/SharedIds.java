package quarry.meta.simulation.check;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Write;
import quarry.meta.simulation.world.Violation;

/**
 * P1 and P7 for calls that make one put or delete under one id of an SDK. Each call is judged by
 * itself: its answer was true at some time since it began, and a success is a write of its own. All
 * the calls together change the data at most once, and win a condition at most once.
 */
public final class SharedIds {
  private static final String NAME = "P7 shared ids";

  private final History history;
  private final Write write;
  private final ByteString key;

  /** Empty for a delete. */
  private final String etag;

  private final long firstIndex;
  private final Map<Integer, Long> indexBeforeCall = new HashMap<>();
  private final Set<Integer> refused = new HashSet<>();

  private final Set<Integer> winners = new HashSet<>();

  public SharedIds(History history, Write write) {
    this.history = history;
    this.write = write;
    this.key = Writes.target(Writes.operations(write).getFirst());
    this.etag = write.getPut().getRecord().getEtag();
    this.firstIndex = history.lastIndex();
  }

  public void onBegun(int call) {
    indexBeforeCall.put(call, history.lastIndex());
  }

  /** Takes the reply to any attempt of the call. */
  public void onReply(int call, Reply reply) {
    if (reply.getError() == ErrorCode.OK) {
      Violation.unless(
          heldDuring(call, etag::equals), NAME, () -> "acknowledged and dropped: " + write);
      winners.add(call);
      Violation.unless(
          !write.getPut().getIfAbsent() || winners.size() == 1,
          NAME,
          () -> "two calls won " + write);
      Violation.unless(
          reply.getIndex() > indexBeforeCall.getOrDefault(call, firstIndex),
          NAME,
          () -> "given an earlier call's index: " + write);
    } else if (reply.getError() == ErrorCode.PRECONDITION_FAILED) {
      refused.add(call);
      Violation.unless(
          heldDuring(call, held -> !held.isEmpty()), NAME, () -> "refused on a free key: " + write);
    }
    long effects =
        stepsAfter(firstIndex)
            .flatMap(step -> step.changes().stream())
            .filter(
                change ->
                    change.hasAfter()
                        && change.getKey().equals(key)
                        && change.getAfter().getEtag().equals(etag)
                        && (write.getPut().getIfAbsent()
                            || !change.getBefore().getEtag().equals(etag)))
            .count();
    int possible = refused.isEmpty() ? 1 : 0;
    Violation.unless(
        effects <= possible,
        NAME,
        () -> effects + " effects, where " + possible + " could be: " + write);
  }

  private boolean heldDuring(int call, Predicate<String> wantedEtag) {
    long before = indexBeforeCall.getOrDefault(call, firstIndex);
    return Stream.concat(
            Stream.of(history.contentsAt(before)),
            stepsAfter(before).flatMap(step -> step.stages().stream()))
        .map(contents -> contents.etag(write.getBucket(), key))
        .anyMatch(wantedEtag);
  }

  private Stream<History.Step> stepsAfter(long index) {
    return LongStream.rangeClosed(index + 1, history.lastIndex()).mapToObj(history::step);
  }
}
