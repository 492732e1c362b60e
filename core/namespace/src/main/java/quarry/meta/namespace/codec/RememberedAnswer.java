package quarry.meta.namespace.codec;

import java.nio.ByteBuffer;
import java.util.UUID;
import quarry.meta.protocol.IdempotencyKeys;
import quarry.meta.protocol.wire.Request;

/**
 * The logged outcome of a write that has an idempotency key. Needs format level 3.
 *
 * @param generation voters drop all the answers of one generation together
 */
public record RememberedAnswer(UUID id, long generation, long contentHash, Outcome outcome) {
  /** About what one takes in the log. */
  public static final int LIKELY_BYTES = 40;

  /** Returns 128 bits that stand for the request's credential and its idempotency key. */
  public static UUID idOf(Request request) {
    ByteBuffer hash =
        IdempotencyKeys.hash(request.getCallerBytes(), request.getIdempotency().getKey());
    return new UUID(hash.getLong(), hash.getLong());
  }

  void write(ByteWriter out, long timeMs) {
    out.fixed64(id.getMostSignificantBits()).fixed64(id.getLeastSignificantBits());
    outcome.write(out.varint(generation).varint(contentHash), timeMs);
  }

  static RememberedAnswer read(ByteReader in, long timeMs) {
    return new RememberedAnswer(
        new UUID(in.fixed64(), in.fixed64()), in.varint(), in.varint(), Outcome.read(in, timeMs));
  }
}
