package quarry.meta.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * The one exchange that a native port with TLS offers without a handshake: how many revocations the
 * node knows. Whoever could forge the answer could as well silence the node, so it needs no proof.
 */
public final class RevocationCount {
  /** As long as a TLS record's header, so that a node which awaits one hangs up at once. */
  public static final int MESSAGE_BYTES = 5;

  /** Stands for a node that gave no count, and so may know more than any client. */
  public static final int UNKNOWN = Integer.MAX_VALUE;

  /** No TLS record begins so. */
  private static final byte MARK = 'Q';

  private RevocationCount() {}

  public static ByteBuf question() {
    return Unpooled.copiedBuffer("QREV?", US_ASCII);
  }

  public static boolean isQuestion(ByteBuf firstBytes) {
    return question().equals(firstBytes);
  }

  public static ByteBuf answer(int count) {
    return Unpooled.buffer(MESSAGE_BYTES).writeByte(MARK).writeInt(count);
  }

  /** Reads a whole answer. Anything else, such as a TLS alert, gives {@link #UNKNOWN}. */
  public static int read(ByteBuf answer) {
    int count = answer.readByte() == MARK ? answer.readInt() : UNKNOWN;
    return count < 0 ? UNKNOWN : count;
  }
}
