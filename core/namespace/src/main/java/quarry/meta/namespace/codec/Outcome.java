package quarry.meta.namespace.codec;

import quarry.meta.protocol.wire.ErrorCode;

/**
 * How a write was decided: all that is needed to answer it, or a retry of it.
 *
 * @param number the version written or the session opened; for a refused batch, the position of the
 *     operation at fault, counting from 1
 */
public record Outcome(ErrorCode error, long number, long modifiedMs) {
  public static Outcome refused(ErrorCode error) {
    return new Outcome(error, 0, 0);
  }

  /** Times are stored relative to {@code baseMs}, which in a payload makes them one byte. */
  public void write(ByteWriter out, long baseMs) {
    out.varint(error.getNumber()).varint(number);
    if (error == ErrorCode.OK) {
      out.varint(modifiedMs - baseMs);
    }
  }

  public static Outcome read(ByteReader in, long baseMs) {
    ErrorCode error = ErrorCode.forNumber((int) in.varint());
    if (error == null) {
      throw new MalformedException("unknown error code");
    }
    return new Outcome(error, in.varint(), error == ErrorCode.OK ? baseMs + in.varint() : 0);
  }
}
