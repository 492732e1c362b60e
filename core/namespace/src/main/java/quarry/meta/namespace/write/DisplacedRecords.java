package quarry.meta.namespace.write;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.NumberedKeys;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.PayloadExtension;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RememberedAnswer;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.protocol.SplitMessage;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatResult;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteId;
import quarry.meta.protocol.wire.WriteResult;

/**
 * Answers {@code return_previous} from a write's effects. Sessions do not hold the records: the
 * pipeline tells a retry that they are gone, and its host then looks for them in the log.
 */
public final class DisplacedRecords {
  private record Version(RowKey object, long id) {}

  private DisplacedRecords() {}

  /** Whether this is the reply to a retry, for which {@link #recover} could do better. */
  public static boolean isGone(Reply reply) {
    return reply.getError() == ErrorCode.OK && result(reply).getPreviousGone();
  }

  /** Completes the reply to a retry from the payload at the reply's index. Any thread. */
  public static Reply recover(Request request, Reply reply, Payload payload) {
    WriteId id = request.getWriteId();
    UUID answerId = request.hasIdempotency() ? RememberedAnswer.idOf(request) : null;
    List<PayloadExtension.Span> spans =
        payload.extension().spans().stream()
            .filter(
                span ->
                    (span.session() == id.getSession() && span.sequence() == id.getSequence())
                        || new UUID(span.session(), span.sequence()).equals(answerId))
            .toList();
    if (spans.isEmpty()) {
      return reply;
    }
    int first = spans.getFirst().firstEffect();
    BitSet hadBody = new BitSet();
    spans.stream()
        .skip(1)
        .filter(span -> span.effects() == 0)
        .forEach(span -> hadBody.set(span.firstEffect() - first));
    List<Effect> own = payload.effects().subList(first, first + spans.getFirst().effects());
    return with(reply, request.getWrite(), own, hadBody);
  }

  /**
   * Logs where a write's effects lie, under an id that each of its retries has. An empty span
   * follows for each old record that had a body. Releases up to 0.4.0 read only an id's first span.
   */
  static void markEffects(PendingWrite attempt, int first, int count, BitSet hadBody, Draft draft) {
    if (attempt.answerRead == null && !attempt.request.hasWriteId()) {
      return;
    }
    WriteId writeId = attempt.request.getWriteId();
    UUID id =
        attempt.answerRead != null
            ? attempt.answerRead.id
            : new UUID(writeId.getSession(), writeId.getSequence());
    long high = id.getMostSignificantBits();
    long low = id.getLeastSignificantBits();
    draft.add(new PayloadExtension.Span(high, low, first, count));
    hadBody.stream().forEach(at -> draft.add(new PayloadExtension.Span(high, low, first + at, 0)));
  }

  static Reply gone(Reply reply) {
    return reply.getError() == ErrorCode.OK
        ? withBody(reply, result(reply).toBuilder().setPreviousGone(true))
        : reply;
  }

  /** Takes a successful reply, and the positions of the effects whose old records had bodies. */
  static Reply with(Reply reply, Write write, List<Effect> effects, BitSet hadBody) {
    // The later effect counts, so an object that is renamed onto itself displaces nothing.
    Map<RowKey, Integer> positions = new HashMap<>();
    Map<Version, Integer> versions = new HashMap<>();
    boolean namesVersions =
        Writes.operations(write).stream().anyMatch(op -> Writes.removedVersion(op) != null);
    for (int i = 0; i < effects.size(); i++) {
      Effect effect = effects.get(i);
      positions.put(effect.key(), i);
      byte[] before = effect.before();
      if (namesVersions
          && before != null
          && effect.key().kind().codec() instanceof RowCodec.Holder) {
        versions.put(new Version(objectOf(effect.key()), Records.versionId(before)), i);
      }
    }
    ByteWriter body = new ByteWriter(256);
    body.raw(result(reply).toBuilder().clearPreviousGone().build().toByteString());
    // In wire form, since parsed metadata takes twenty times its size.
    for (BatchOp op : Writes.operations(write)) {
      RowKey object = new RowKey(Keys.object(Writes.bucket(write, op), Writes.target(op)));
      Long id = Writes.removedVersion(op);
      Integer at = id != null ? versions.get(new Version(object, id)) : positions.get(object);
      byte[] before = at == null || keepsData(write, op) ? null : effects.get(at).before();
      int previous = body.beginMessage(WriteResult.PREVIOUS_FIELD_NUMBER);
      if (at != null && before != null) {
        int record = body.beginMessage(StatResult.RECORD_FIELD_NUMBER);
        Records.writeFields(before, before.length, true, body);
        body.varintField(ObjectRecord.BODY_OMITTED_FIELD_NUMBER, hadBody.get(at) ? 1 : 0);
        body.endMessage(record);
      }
      body.endMessage(previous);
    }
    return reply.toBuilder().setBody(body.finish()).build();
  }

  private static RowKey objectOf(RowKey row) {
    return row.kind() == RowKind.OBJECT
        ? row
        : new RowKey(Keys.object(Keys.bucketOf(row.bytes()), NumberedKeys.keyOf(row.bytes())));
  }

  private static Reply withBody(Reply reply, WriteResult.Builder result) {
    return reply.toBuilder().setBody(result.build().toByteString()).build();
  }

  /** Leaves out the records. */
  private static WriteResult result(Reply reply) {
    try {
      return WriteResult.parseFrom(
          SplitMessage.of(reply.getBody(), WriteResult.PREVIOUS_FIELD_NUMBER).rest());
    } catch (IOException e) {
      throw new IllegalStateException("the pipeline's own reply is unreadable", e);
    }
  }

  /** The caller must not free the data of a record that is patched, or copied onto itself. */
  private static boolean keepsData(Write write, BatchOp op) {
    Copy copy = op.getCopy();
    return op.hasPatch()
        || (op.hasCopy()
            && !copy.hasVersionId()
            && copy.getKey().equals(copy.getTo())
            && (!copy.hasFromBucket() || copy.getFromBucket().equals(Writes.bucket(write, op))));
  }
}
